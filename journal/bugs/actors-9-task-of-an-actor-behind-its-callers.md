# actors-9: An actor's task got no worker behind its callers

Found by a tester of actors. 300 nested tasks waited for an actor, whose own task did not start.

**Cause.** A crowded node admits only deeper tasks at once, and an actor's task had the depth of the actor's life.

**Fix.** A call brings its depth and its priority. The tasks that an actor submits or waits for inherit the highest of its calls'.

**Cost.** Each task that an actor submits costs a pass over its calls.

**Tests.** `test_nested_tasks_finish_that_call_an_actor_which_runs_a_task`. It starts about 48 workers, and once timed out on a busy machine. Checking the suite's helper modules tripled each worker's CPU time, so the test checks only its own module. The mark `cores` was tried too, but importing pytest in that module undid most of the gain.
