# tally-3: A second attempt meets the named actor of the first

A tester of the core found it. Its kind is "wrong answer" (model-labelled). It is a regression: the test passes on 0.2.0.

**How it showed.** One ordinary fault: a task's parent loses its node. The task has created a named actor that has a long call, such as a loop, and its own children have found that by its name.
The actor outlives the attempt, since its unfinished call holds it. With `get_if_exists=True` the next attempt gets the old state, and returned each of four parts twice with no error. Without it, that attempt fails with `ActorAlreadyExistsError`. A task that meets its `timeout` leaves its actor too.
A few queued calls of half a second are enough: a sum came to 12 for 6. And if the actor was on the node that died, the next attempt starts about 25 s later than it did in the release.

**The promise.** docs/guarantees.md: a fault "costs time, never a right answer", and the unfinished descendants of an attempt that is given up are cancelled.

**The cause.** Since the fix of ledger-2, the handler of `NameMessage::Check` in `node/names.rs` takes an actor from its creator whoever has looked it up, even that creator or its descendants.

**The fix.** Whoever finds or calls a task's actor tells its owner which of the driver's tasks it descends from. The actor leaves its creator only if that is not the creator's own. Tasks under one task of the driver's may run again together, so their actor ends with its creator's attempt, as in 0.2.0.

**The test.** See `test_a_second_attempt_does_not_meet_the_named_actor_of_the_first` and `test_a_second_attempt_does_not_count_the_queued_calls_of_the_first` in `tests/ray_core/test_actors_that_are_left_behind.py`.
