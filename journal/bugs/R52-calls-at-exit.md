# R52: an Executor's calls were dropped at exit

Found by a tester, in the review of e9aff426. This page also has the mechanism for [R95](R95-exit-handlers.md).

## How it showed

A script submitted 12 calls and ended. On Python 3.12.1, at most one ran, and the exit status was 0. On any version the same happened to an Executor inside a pool's worker.

## Cause

The calls were finished by a handler of `atexit`. The thread that resolves futures ended between calls, and 3.12.1 starts no thread once the main one has ended.
A pool's worker leaves by `os._exit`, which runs no such handler.

## Fix

- **No thread has to start after `submit` has returned.** The executor's thread and the resolver's both last for as long as the executor has work.
  Moving the handler alone would not do, since that Python refuses threads in the hooks of `threading` too. If `submit` cannot start them, it raises.
- **The calls are waited for when the main thread ends** (`threading._register_atexit`). Executors are then shut down, oldest first. If other threads may still submit, that is done only after those,
  by a handler of `atexit` that is registered at that moment and so runs first. Executors that later handlers make are finished just before the session ends.
- **A pool's worker takes the same steps**, and tells its pool's `shutdown` to wait if an executor of its own has work.
- **A call that is lost during the exit gives status 1** and a message (`_exit.py`). That is one which neither returned nor raised its own exception, and whose future nobody read.
  Calls that the program cancelled, also by `tenure.shutdown()`, do not count. The status is set after the interpreter has ended, so files are flushed and other handlers run.

A worker's exit status is read by nobody, as in a process pool. So a call that is lost there is only printed.

## Tests

- `test_python_3_12_finishes_an_executors_calls_before_it_exits` and `test_a_pools_worker_finishes_the_calls_of_its_own_executor_before_it_exits` in `tests/bugs/test_connectors.py`.
- Those under "Shutting down" in `tests/test_executor_calls.py`, most of them on Python 3.11, 3.12 and 3.13.

## Cost

A handler of `atexit` can no longer submit to an Executor that was made before it, as with the standard pool. It can make a new one.

## Review

Tried, against the standard pool, loky and the earlier build: exits by an exception, `KeyboardInterrupt` and `sys.exit`, forks, a notebook, and a node that is killed during the exit. The tests are in `tests/bugs/test_queued_calls.py`.

- **Mended: a program never exited if anything kept submitting.** An unread generator of joblib was enough, or a callback that submits again, or a daemon thread.
  The exit waited until all executors were idle, and closed none. Now it waits for the calls that there are when the main thread ends, and then shuts each executor down.
  A callback that submits after that gets `RuntimeError`, as with the standard pool.
