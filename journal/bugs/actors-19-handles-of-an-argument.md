# actors-19: an actor keeps the handles that came with an argument (open)

**Found by** a tester of actors.

**How it showed.** A call's argument brought a second actor's handle, through its class or a per-worker object. That second actor never ended. The case with a class is fixed, and the one with a per-worker object is not.

**Cause**, as the tester gave it. The tester's guess is that `_per_worker/cache.py` releases objects only between tasks, while an actor's whole life is one task.

**Test.** `tests/ray_core/test_state_of_calls.py` has `test_an_actor_lets_go_of_the_handles_that_an_argument_has_brought`. That file's `OPEN_CASES` lists what still fails.
