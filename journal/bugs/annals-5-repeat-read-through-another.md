# annals-5: Repeat read through another

A tester of the core under faults found it. Its kind is "error in a sound program" (model-labelled).

**How it showed.** An actor's node dies, and a task or a method repeats its call until it is answered. It fails all the same if it reads the answer through another task or actor, or as a stream.

**The cause, from reading.** `on_read` in `misses.rs` and `on_got` in `actors/disturbances.rs` ask `own_calls::makes_up_for` only about the handle that was read. A dependant inherits the call's failure, but its value clears nothing. A stream's items are not among its call's outputs. 0.2.0 is right in all six cases.

**A proposed fix.** Ask the node whether a later call to that actor has ended, when the answer is about to count.

**The test.** `pytest --runxfail tests -k a_repeated_call_counts_however_its_answer_is_read`.
