# aftermath-9: calls that end together flush nothing (open)

**Found by** a tester of the second fixes of attempts. The release has it too. Its kind is lost data (model-labelled).

**How it showed.** The last two calls of a threaded actor write to an open log, end together, and return 4 MiB each. Neither flushed in 30 of 30 rounds, and those 60 rows were missing after the job.

**Cause.** `flush_open_files` in `crates/python/src/worker/mod.rs` skips the flush while another call is unfinished, and a call counts until its result is stored.

**Proposed fix.** Count a call out when its code returns, and flush if it was the last.

**Test.** `test_what_calls_that_end_together_have_written_is_there[threads]`.
