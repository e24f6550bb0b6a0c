# aftermath-9: calls that end together flush nothing

**Found by** a tester of the second fixes of attempts. The release has it too. Its kind is lost data (model-labelled).

**How it showed.** The last two calls of a threaded actor write to an open log, end together, and return 4 MiB each. Neither flushed in 30 of 30 rounds, and those 60 rows were missing after the job.

**Cause.** The flush was skipped while another call was unfinished, and a call counted until its result was stored.

**Fix.** A call is counted out when its code ends or it is abandoned, and the last one flushes (`RunningCall`). No cost was measured.

**Test.** `test_what_calls_that_end_together_have_written_is_there[threads]`.
