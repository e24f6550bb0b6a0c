# attempts-20: a future's callback never runs if `max_calls` retires its worker

**Found by** a tester of attempts and workers.

**How it showed.** A task with `max_calls=1` added a callback to a child's future and returned. The callback never ran.

**Cause.** Callbacks run on a daemon thread, which the worker's exit did not wait for.

**Fix.** A worker that is told to finish first waits for its pending futures.

**Cost.** It stays for as long as they take, and a drain waits for that.

**Test.** `test_a_futures_callback_runs_though_max_calls_retires_its_worker`.
