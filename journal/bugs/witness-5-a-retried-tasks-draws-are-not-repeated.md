# witness-5: a task with `retry_exceptions` that has drawn cannot be rebuilt

**Found by** a tester of the core under faults.

**How it showed.** Its node died, and the rebuild drew other numbers. Reads of the ready result raised `NondeterministicTaskError`.

**Cause.** Each run of such a task has a fresh seed, and nothing marked its outputs as doubted.

**Fix.** The worker doubts the outputs of such a task if it has used a global generator, so they are kept.

**Test.** `test_a_task_with_retry_exceptions_that_has_drawn_survives_its_node`.

**Cost.** Those outputs get a second copy.
