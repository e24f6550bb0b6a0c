# tally-10: A call's final error is taken for one that may pass

A tester of the core found it. Its kind is "crash or hang" (model-labelled). The release has it too.

**How it showed.** One ordinary fault: another job's driver is paused past its verdict, and comes back. A call that had its handle as an argument has failed for good, and a task reads that call's handle.
The task can neither handle the error nor fail with it. It runs again every 10 s or more, even with `max_retries=0`, and its readers are told that the cause may pass. By the code that lasts 5 minutes. Under load, a generator behind three such tasks had not ended 160 s after the driver's return. This may be what known-1 saw.

**The promise.** docs/guarantees.md: "A task can still handle a loss that is final", and a provisional error lasts only a few seconds after the owner is back.

**The cause.** `failing::fail` makes the failure final, but `may_pass` in `reads/mod.rs` is true of any `OwnerLost` that names a live driver. `may_pass` in `crates/python/src/actors/disturbances.rs` has the same rule.

**The fix.** A call's failure says that the call has ended, in `Failure::ended_call`, and nothing takes it for one that may pass. Anybody may handle the failure of a driver's call. [docket-3](docket-3-repeated-call-is-thrown-away.md) has the rule for other calls.

**The test.** See `test_a_reader_ends_once_the_lender_of_an_argument_is_back` in `tests/ray_core/test_fallbacks_around_calls.py`.
