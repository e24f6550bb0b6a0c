# user-7: a repeated set-up empties the driver's log

**Found by** a tester who wrote a nightly job.

**How it showed.** A set-up opened the log with `filemode="w"`, and each new worker emptied it.

**Cause.** The guard of files covered repeated imports, and not repeated set-ups.

**Fix.** It covers both, and raises `StateError`. Appending instead would not be right, since the driver would write over the workers' lines. A set-up that is meant to replace a file in each process needs `tenure.local("module.__setup__")`.

**Test.** `test_a_workers_set_up_does_not_empty_the_drivers_log` and `test_a_workers_set_up_clears_a_folder_only_if_that_is_declared`.
