# exits-2: A job's end skips the handlers of an idle worker that is slow

A developer found it while looking for the cause of [exits-1](exits-1-append-taken-for-emptying.md). Its kind is "lost data" (model-labelled).

**How it showed.** An idle worker was paused for 8 s as its job ended. Its `atexit` handler never ran, and nothing said so.

**The cause.** `review_winding_up` gave every worker 5 s to begin. That limit is meant for a task in native code, which may never see the order.

**The fix.** A worker with no task has the whole 90 s.

**The cost.** A worker that has such work and stays paused, or whose thread keeps the GIL, delays its job's end by 90 s instead of 5 s.

**The test.** `test_a_jobs_end_waits_for_an_idle_worker_that_is_slow_to_begin_its_handlers`.
