# quants-15: One worker's second task could not draw from a module's generator

A tester of clients and connectors found it at e592424b. It is a regression. Its kind is "other promise" (model-labelled).

**How it showed.** With one CPU, the second task raised `StateError`.

**The cause.** The draw counted as a change to the module, so the worker was replaced.

**The fix.** That check leaves generators to the check of draws, which watches one again after a task has seeded it. A job that uses `send` keeps the old behaviour, since each task must have a sent generator as it was sent.

**The test.** Run `pytest tests -k one_workers_tasks_may_draw`.
