# annals-5: Repeat read through another

A tester of the core under faults found it. Its kind is "error in a sound program" (model-labelled).

**How it showed.** An actor's node dies, and a task or a method repeats its call until it is answered. It fails all the same if it reads the answer through another task or actor, or as a stream.

**The cause.** `on_read` in `misses.rs` and `on_got` in `actors/disturbances.rs` ask `own_calls::makes_up_for` only about the handle that was read. A dependant inherits the call's failure, but its value clears nothing. A stream's items are not among its call's outputs. 0.2.0 is right in all six cases.

**The fix.** After a call has failed, a worker notes which of its tasks and calls take a repeat's output, directly or through each other. Reading one of those counts, and so does reading an item of a repeated stream.

**The test.** `test_a_repeated_call_counts_however_its_answer_is_read`.
