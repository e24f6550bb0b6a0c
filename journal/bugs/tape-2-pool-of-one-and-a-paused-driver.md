# tape-2: a driver's pause breaks an `Executor(1)`

**Found by** a tester of promises under faults.

**How it showed.** A call read one of the driver's handles in a pause of 12 s, and raised `BrokenProcessPool`.

**Cause.** The pool's only worker was shown a provisional error, after which it could run no more calls.

**Fix.** A call in a pool's only worker is code with state, so its read waits.

**Test.** `test_a_pool_of_one_outlasts_its_drivers_pause`.

**Cost.** The exception to promise 4 is wider.
