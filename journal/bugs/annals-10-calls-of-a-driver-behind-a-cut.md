# annals-10: Calls of a driver behind a cut

A tester of the core under faults found it. Its kind is "lost data" (model-labelled).

**How it showed.** A driver is cut off for 12 s. Its unfinished calls that have no retries fail for good, though their actors live. The answers of those that finish meanwhile are lost.

**The cause, from reading.** `is_silent` and `watch` in `owner/actors/calls.rs` count the driver's own cut against the actor, so that calls end within 10 s. That breaks the promise that a cut of 15 s loses a driver no finished work. A pause of the same length fails no call. 0.2.0 fails too.

**A proposed fix.** Stop that clock while the driver hears nobody, as for its own tasks.

**The test.** `pytest --runxfail tests -k finishes_while_its_driver_is_cut_off`.
