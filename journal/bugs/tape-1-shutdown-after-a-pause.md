# tape-1: an Executor's `shutdown` hangs after its driver was paused

**Found by** a tester of promises under faults.

**How it showed.** A call read one of the driver's handles in a pause of 12 s. Every call gave its value, and `shutdown` never returned.

**Cause.** The worker that was shown the provisional error got no more assignments, so it never declined one, and only a worker that had declined was retired.

**Fix.** A worker that is in doubt is retired when its pool ends.

**Test.** `test_shutdown_returns_after_the_driver_was_paused`.

**Cost.** None.
