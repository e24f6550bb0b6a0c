# actors-11: A call ran more often than its retries allowed

Found by a tester of actors. One with 3 retries ran 7 times, when its node stalled and died.

**Cause.** The actor retried at once, and its word of that could be lost.

**Fix.** The caller counts a retry before the actor may use it. A call that has been cancelled, or whose caller has died, is therefore not retried either.

**Cost.** A round trip for each retry, which waits while the caller is silent.

**Tests.** `test_a_call_keeps_within_its_retries_if_its_node_falls_silent_and_dies`.
