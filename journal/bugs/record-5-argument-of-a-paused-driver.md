# record-5: A call failed for good while its argument's owner was paused (also actors-21)

Found by a tester who checked a record of requests against the promises. A pause of 10 s was enough.

**Cause.** No call was allowed to stall.

**Fix.** A call that is waiting for its inputs stalls for a silent owner, and shows no error meanwhile. It does so until the verdict, or for two minutes, since its caller's later calls wait behind it.

**Tests.** `test_a_call_whose_arguments_owner_was_paused_for_10_s_runs`.
