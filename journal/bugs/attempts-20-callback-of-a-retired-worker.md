# attempts-20: `max_calls` ends a worker before a future's callback (open)

**Found by** a tester of attempts.

**How it showed.** A task added a callback to a future, and its worker was then retired. The callback never ran.

**Cause**, as the tester gave it. Callbacks run in the daemon thread `tenure-futures`, and `finish_threads` in `_connectors/worker_exit.py` does not wait for daemons.

**Test.** `tests/attempts/test_max_calls.py` has `test_a_futures_callback_runs_though_max_calls_retires_its_worker`. That file's `OPEN_CASES` lists what still fails.
