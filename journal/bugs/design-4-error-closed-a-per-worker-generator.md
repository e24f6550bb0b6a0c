# design-4: A task's error closed a per-worker generator

Predicted by a review of the core, and then shown on real processes. The next task raised `StopIteration`.

**Cause.** It is [actors-5](actors-5-error-closed-a-generator.md) with no actor.

**Fix.** It is the same.

**Tests.** `test_a_tasks_error_leaves_a_per_worker_generator_open`.
