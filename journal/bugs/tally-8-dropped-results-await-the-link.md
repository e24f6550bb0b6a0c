# tally-8: Dropped results stay in the stores until a slow link has carried them (open)

A tester of the core found it. Its kind is "other promise" (model-labelled). It is a regression: the test passes on 0.2.0.

**How it showed.** No fault: a driver has a link of 8 Mbit/s. It cancels and drops 150 unread results of 1 MiB with `keep=True`, whose tasks have run.
The stores still had 222 MiB after 35 s, and 190 MiB after 50 s. They empty at the pace of the link, which goes on carrying values that nobody can read. The release had freed them all within 10 s.

**The promise.** Promise 3: memory is reclaimed within 30 s of the last reference. `BytesInUse` excuses a transfer that is using the bytes, but nothing wants these.

**The cause.** `download` in `owner/copies/fetching.rs` starts every download at once, and nothing calls one off when its result is dropped or its task is cancelled. `seconds::forget` ends only the effort.
That comes from reading the code, and no patch has confirmed it.

**A proposed fix.** Call the download off when its result is freed or cancelled, and let outputs that nothing holds or retains wait for no second copy.

**A way round it.** Keep fewer such tasks in flight, or run the driver near the cluster.

**The test.** See `test_kept_results_that_are_dropped_unread_are_reclaimed` in `tests/references/test_dropped_results_behind_a_slow_link.py`.
