# outside-11: An urgent call gave an actor's task no priority

Found by a tester of what we assume of other tools. The call had not returned after 30 s.

**Cause.** A call had no priority.

**Fix.** It is that of [actors-9](actors-9-task-of-an-actor-behind-its-callers.md). A priority that a call inherits after it has been sent is not passed on.

**Tests.** `test_an_actors_task_inherits_the_priority_of_the_caller_that_waits_for_it`.
