# quants-15: One worker's second task could not draw from a module's generator

A tester of clients and connectors found it at e592424b. It is a regression. Its kind is "other promise" (model-labelled).

**How it showed.** With one CPU, the second task raised `StateError`.

**The cause.** The draw counted as a change to the module, so the worker was replaced.

**A try that was undone.** 697761d9 left generators out of that check. A worker then kept a task's seed, and missed its driver's, which gave wrong numbers silently (shocks-1). The error is the lesser bug.

**The test.** Run `pytest tests -k one_workers_tasks_may_draw`.
