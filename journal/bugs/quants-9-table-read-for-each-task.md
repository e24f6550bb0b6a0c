# quants-9: A per-worker table is read whole for each task (open)

Found by a tester of the clients.

**How it showed.** The tester measured 237 ms for each task beside an Arrow table of 24 MB, and 0.2 ms in the release.

**Cause.** The check for a task's change reads every object whose memory it cannot watch.

**Fix.** None was tried. Polars and scikit-learn change their data in place, so to skip those would lose a check. An Arrow table may lie in the memory of a writable NumPy array, so it cannot simply be skipped either.

**Test.** `a_table_is_not_read_again`.
