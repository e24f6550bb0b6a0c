# ledger-11: A constructor turns its driver's pause into the actor's state

A tester of the core found it. Its kind is "wrong answer" (model-labelled).

**How it showed.** One ordinary fault: the driver is paused for over 8 s while a constructor reads one of its handles, with a fallback for errors.
The actor starts with the fallback, and gives it for 5 in calls that begin after the pause. This is record-4 in a third place, and voiding the calls that meet the error would not mend it.

**The promise.** A task cannot turn an error that may yet pass into a value. A pause "costs time, never a right answer".

**The cause.** `on_serving` in `runner/actors/mod.rs` announces the actor without looking at its worker's `doubts`, or at `met_passing_failure`.

**The fix.** `ActorServer` raises the error again if the constructor has caught one that may pass, and has not read that handle since. The life is still an ordinary attempt then, so it runs again as a task would.

**The test.** See `test_a_constructor_cannot_turn_its_drivers_pause_into_state` in `tests/ray_core/test_actors_among_tasks.py`.
