# remains-5: a finished call's daemon dies with its actor

**Found by** a tester of the fixes of attempts, before they were released.

**How it showed.** It was killed when the last handle was dropped.

**Cause.** An actor's whole life was one attempt.

**Fix.** The tag changes whenever no call is unfinished.

**Test.** `test_a_finished_calls_daemon_outlives_its_worker`.
