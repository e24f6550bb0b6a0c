# handover-8: What another thread appends during a call is counted twice

A tester of the fixes to saved runs found it. Its kind is "wrong answer" (model-labelled). It came in this form with e0fcd2d9, and 0.2.0 gives another
wrong total.

**How it showed.** A thread that made no checkpoint appended to the list that a checkpoint's function appended to. A resumed launch had 110 for 105.

**The cause.** All new items counted as the call's, unless the other thread was in a checkpoint too.

**The fix.** `overlaps.py` looks at the other threads as a call starts and ends. If one is in the job's code, or has ended meanwhile, the call's
changes are not saved, and a later launch makes the call again. A thread does not count if it has spent the time in one call of a library, or if
nothing that its frames can reach has or assigns a variable that the call changed. One that has a queue or a module of the job's can reach anything.

**A failed try.** At first any thread with an argument counted, so a job with a heartbeat lost every name that added to a total.

**What is left.** A thread is missed if it is outside the job's code at both moments, as an idle one of a pool is. So is tenure's own thread for the
callbacks of futures.

**The test.** Run `pytest tests/resuming/test_tallies.py -k "another_thread or adds_nothing"`. The case `idle` is expected to fail.

**Since then.** No addition is replayed any more. See [calling functions again](../calling-functions-again.md).
