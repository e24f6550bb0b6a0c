# ledger-11: A constructor turns its driver's pause into the actor's state (open)

A tester of the core found it. Its kind is "wrong answer" (model-labelled).

**How it showed.** One ordinary fault: the driver is paused for over 8 s while a constructor reads one of its handles, with a fallback for errors.
The actor starts with the fallback, and gives it for 5 in calls that begin after the pause. This is record-4 in a third place, and voiding the calls that meet the error would not mend it.

**The promise.** A task cannot turn an error that may yet pass into a value. A pause "costs time, never a right answer".

**The cause.** `on_serving` in `runner/actors/mod.rs` announces the actor without looking at its worker's `doubts`, or at `met_passing_failure`.
That comes from reading the code, and no patch has confirmed it.

**A way round it.** Pass the handle as an argument of its own, so that it arrives as its value.

**A proposed fix.** Make the life's attempt void in `on_serving` if a value that it returned then would not count. It has served no call, so that needs no restart.

**The test.** See `test_a_constructor_cannot_turn_its_drivers_pause_into_state` in `tests/ray_core/test_actors_among_tasks.py`.
