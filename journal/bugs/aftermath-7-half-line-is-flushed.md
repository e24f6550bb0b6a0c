# aftermath-7: the end of one call flushes half of another's line

**Found by** a tester of the second fixes of attempts. The release does not have it. Its kind is wrong answer (model-labelled).

**How it showed.** Two threaded actors append to one log. Each writes a line in two parts and flushes it, under its own lock. 560 of 600 lines were torn.

**Cause.** `_flush_all` in `_worker/open_files.py` flushes a file that another call is writing, so the other process's bytes land within the line.

**Fix.** Search and flush only when no other call is running.

**Test.** `test_a_line_that_is_flushed_whole_is_appended_whole[threads]`.
