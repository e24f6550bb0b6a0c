# attempts-3: a pause leaves a temporary file, and a sum counts it

**Found by** a tester of attempts and workers.

**How it showed.** A task wrote a temporary file and renamed it. After a pause of 4 s, a sum was 10 for 5.

**Cause.** A confined attempt could create and fill any new file, and was then ended at the rename.

**Fix.** It can create only an empty one, as `Path.touch` does. Its `open` gets a descriptor that may not be written to, and the file is made when that is closed. Forbidding `O_EXCL` altogether was rejected, since programs that claim a marker would then wait for the lease. A task that fills a new file now waits 25 s for a silent node.

**Test.** `test_a_pause_leaves_no_duplicate_of_a_file_that_is_written_by_a_rename`, and two new cases of `test_a_confined_attempt_is_ended_before_it_does_harm_and_uses_no_retry`.
