# turns-4: Retry keeps the licence

A tester of the fixes to actors and caps found it. Its kind is "crash or hang" (model-labelled).

**How it showed.** A try with the only licence raises while its call to an actor waits for a licensed task. The retry takes the licence, and its call hangs if it comes from another worker or a child.

**The cause.** Since 1f47681f the retry's call waits for the earlier one (`earlier_tries.rs`). `hurrying.rs` makes heirs only of the inputs in its own line, so nothing is lent.

**The fix.** A line that waits for an earlier attempt's calls sends its rank to their caller in `HurryLeft`. That caller makes heirs of their inputs.

**The test.** `test_a_retry_lends_its_licence_to_what_its_last_try_left_waiting`.
