# leads-9: a finished task's thread leaves half a file

**Found by** a tester of known bugs and leads. It is known-10.

**How it showed.** The worker was killed with a later attempt, or by a shutdown's SIGTERM.

**Cause.** A worker with such a thread is given further attempts.

**Fix.** It is still open. In [the patch](../patches/leads-9-no-task-beside-a-left-thread.patch), up to 12 such workers take no more tasks and survive SIGTERM. Both cases then pass. But 6 of 88 existing cases with threads fail, since they need the next task to run in the same worker, as a program that joins the thread in a later task does. It was not landed.

**Test.** `test_a_finished_tasks_thread_finishes_its_file`, which is expected to fail.
