# relay-6: A worker does not wait for the callback of a thread pool's call

A tester of the core's changes found it. Its kind is "lost data" (model-labelled). It is no regression: 0.2.0 fails the control too.

**How it showed.** A finished task has left a call in a `ThreadPoolExecutor`. That call's `add_done_callback`, or a thread that it starts, is killed at the job's end with no wait or warning, and its file stays short. It takes no fault. The file had 1 row of 25, and all of them if the call itself wrote it.

**The promise.** docs/guide.md: a worker waits for up to 60 s for such calls and for threads that are no daemons, and gives up with a warning.

**The cause.** In `_worker/threads.py`, `forget` is the future's first callback, so the work counts as done before the others run. `_note` does not know a pool's thread as left work, so what it starts is counted only when another task ends.

**The fix.** A call is noted before it is submitted, and is finished only when the pool's thread has run its callbacks. What it starts meanwhile is left work too. A thread that is still starting no longer counts as finished. No cost was measured.

**The test.** See `test_a_worker_waits_for_what_a_pools_call_leads_to` in `tests/attempts/test_exit_work_that_is_skipped.py`.
