# throttle-1: a finished task's file is gone after a pause

**Found by** a tester of the fixes for attempts that cannot count. It was a regression of those fixes, and was never released.

**How it showed.** A task removed its file and wrote it again with `tenure.output`. After a pause of 2.5 s the task succeeded, and the file was missing.

**Cause.** The beaten attempt ran on, removed the winner's file, and was killed at `tenure.output`. No attempt followed it.

**Fix.** Only a confined attempt is told that it has lost, and only a confined attempt waits for a lease before it publishes. An ordinary one holds no fallback, and is left to finish.

**Test.** `test_a_finished_tasks_file_outlasts_its_beaten_attempt`, and the simulator's `an_ordinary_attempt_that_was_beaten_in_a_pause`.

**Cost.** As before those fixes, a beaten attempt can publish its own file again, cancel a task or call an actor after its task has finished.
