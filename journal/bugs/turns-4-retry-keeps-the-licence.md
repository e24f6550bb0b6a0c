# turns-4: Retry keeps the licence

A tester of the fixes to actors and caps found it. Its kind is "crash or hang" (model-labelled).

**How it showed.** A try with the only licence raises while its call to an actor waits for a licensed task. The retry takes the licence, and its call hangs if it comes from another worker or a child.

**The cause, from reading.** Since 1f47681f the retry's call waits for the earlier one (`earlier_tries.rs`). `hurrying.rs` makes heirs only of the inputs in its own line, so nothing is lent.

**A proposed fix.** Send the waiting call's rank with `AskIfSent`, and hurry the inputs of the unsent calls there.

**The test.** `pytest --runxfail tests -k a_retry_lends_its_licence`.
