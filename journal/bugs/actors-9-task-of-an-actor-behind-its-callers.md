# actors-9: An actor's task got no worker behind its callers

Found by a tester of actors. 300 nested tasks waited for an actor, whose own task did not start.

**Cause.** A crowded node admits only deeper tasks at once, and an actor's task had the depth of the actor's life.

**Fix.** A call brings its depth and its priority. The tasks that an actor submits or waits for inherit the highest of its calls'.

**Cost.** Each task that an actor submits costs a pass over its calls.

**Tests.** `test_nested_tasks_finish_that_call_an_actor_which_runs_a_task`.
