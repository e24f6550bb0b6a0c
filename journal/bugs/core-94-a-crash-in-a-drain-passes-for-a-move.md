# core-94: a call gets no error when its actor's node crashes in a drain

**Found by** the simulator, and then by a tester of the core under faults.

**How it showed.** No other node could take the actor, and a driver's call waited with no error.

**Cause.** Any end of an actor on a draining node counted as a move, and a move fails no call.

**Fix.** A host that crashes before the actor has been told to move is a restart to the actor's callers. It still uses none of `max_restarts`.

**Test.** `test_core_94_a_driver_hears_that_an_actors_node_has_crashed_in_its_drain`.

**Cost.** None.
