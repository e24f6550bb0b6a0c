# witness-3: a fallback reaches an actor through a child

**Found by** a tester of the core under faults.

**How it showed.** A task caught a provisional error in a pause of its driver, and its child gave the fallback to an actor. The result was 0 for 42.

**Cause.** The test for using an actor looked only at the caller's own attempt.

**Fix.** The descendants of an attempt that has been shown such an error inherit that it cannot count. One that tries to use an actor is killed and given up.

**Test.** `test_a_fallback_does_not_reach_an_actor_through_a_child`, and the simulator's `nor_does_its_child_reach_an_actor`.

**Cost.** An attempt that had children when it was shown a presumed loss runs again, even if the loss is then confirmed.
