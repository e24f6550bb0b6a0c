# leads-8: the child of a try that raised empties a finished file

**Found by** a tester of known bugs and leads. It is known-20.

**How it showed.** A try raised while its child ran. After the retry had succeeded, the old child reopened the file.

**Cause.** Such a try had counted, so nothing waited for its descendants.

**Fix.** Its retry is confined until they have ended, so whatever would write waits for them. The actors that the try started are not waited for.
Killing them was rejected: a retry that skips a file which is there would then keep half of it, in a program that is right today.

**What is left.** An old child may be endless, or may wait for the retry. So the retry is freed after 10 minutes, or once it has raised while confined, and can then overlap as before.

**Test.** `test_a_failed_trys_child_does_not_empty_the_file_of_a_finished_task` and `test_a_retry_does_not_wait_for_an_actor_that_its_first_try_has_started`.
