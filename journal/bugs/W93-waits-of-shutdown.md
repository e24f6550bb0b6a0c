# W93: `shutdown` hung in three ways

## How it showed

- A call used joblib or a `ProcessPoolExecutor` and left it open. `shutdown` waited for its idle processes, as the standard pool's does.
- A task waited in `shutdown`, holding the CPU that a thread of the pool's worker needed for its own task.
- After Ctrl-C in `shutdown`, the interpreter's exit waited again.

## Cause

W4b's wait was not reported as blocking, and was tried again. The worker joined its children before their pool had told them to stop.

## Fix

The worker stops such pools first. A task lends out its CPU while it waits. Each wait is made once.

## Tests

`idle_processes`, `lends_its_cpu` and `shutdown_is_interrupted` in `tests/test_pools.py`.

## Cost

After Ctrl-C, nothing waits for those threads. A finalizer cannot submit to a process pool.

## Review

An independent attack left open a `multiprocessing.Pool`, a manager, pools of threads and processes, loky and an inner Executor, also with a
node killed. `shutdown` returned each time, and waited for threads that write.
