# tally-8: Dropped results stay in the stores until a slow link has carried them

A tester of the core found it. Its kind is "other promise" (model-labelled). It is a regression: the test passes on 0.2.0.

**How it showed.** No fault: a driver has a link of 8 Mbit/s. It cancels and drops 150 unread results of 1 MiB with `keep=True`, whose tasks have run.
The stores still had 222 MiB after 35 s, and 190 MiB after 50 s. They empty at the pace of the link, which goes on carrying values that nobody can read. The release had freed them all within 10 s.

**The promise.** Promise 3: memory is reclaimed within 30 s of the last reference. `BytesInUse` excuses a transfer that is using the bytes, but nothing wants these.

**The cause.** `download` in `owner/copies/fetching.rs` starts every download at once, and nothing calls one off when its result is dropped or its task is cancelled. `seconds::forget` ends only the effort.

**The fix.** Each tick goes through some of the owner's running downloads. An output that nothing holds or retains stops waiting for its copy, and the download of a value that has gone is called off.
That alone left 110 MiB on the runners. A lane hung up on unwanted pieces only if it had at most eight, and nothing else. It now also counts them every 5 s, and hangs up if they exceed 512 KiB.

**The cost.** The pieces that are still wanted go on over a new connection, and lose the bytes that were in flight.

**The test.** The case with no cancellation has a test beside it. See `test_kept_results_that_are_dropped_unread_are_reclaimed` in `tests/references/test_dropped_results_behind_a_slow_link.py`.
