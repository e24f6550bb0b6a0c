# leads-9: a finished task's thread leaves half a file

**Found by** a tester of known bugs and leads. It is known-10.

**How it showed.** The worker was killed with a later attempt, or by a shutdown's SIGTERM.

**Cause.** A worker with such a thread is given further attempts.

**Fix.** Such a worker is told before it is killed. It stops its task at once, and waits for the threads and the pools' calls that finished tasks have left.
It does the same at SIGTERM, at its job's end, and before it exits after a fault. Its exit is reported only afterwards, and the kernel's timer is not put off meanwhile, so no attempts overlap.

In [an earlier try](../patches/leads-9-no-task-beside-a-left-thread.patch), such workers took no more tasks. Then 6 of 88 existing cases with threads failed, since they need the next task to run in the same worker.

**Cost.** A retry, a forced cancel or an eviction waits up to 20 s for such a worker. A thread that is no daemon and never ends delays its job's end by 10 s, or by 60 s if it keeps working.

**What is left.** A thread may be endless, so the wait has a limit. A later task that crashes the process still takes the thread with it, which only the earlier try prevented. A library's daemon thread may poll for ever, and is not waited for. No wait for those was tried.

**Test.** `test_a_finished_tasks_thread_finishes_its_file` and `test_what_a_task_has_left_is_finished`.
