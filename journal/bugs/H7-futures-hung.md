# H7: an interrupt hung all later futures, and joblib fed from an Executor deadlocked

## How it showed

After Ctrl-C or a `cancel` inside `future()` or `submit`, no later future finished, and the driver did not exit. A `Parallel` that read `pool.map` never ended.

## Cause

A future's `threading.Condition` takes its lock in Python code, so an interrupt could leave it taken, and the one resolver thread then blocked on it. An interrupt could
also come between two steps of the bookkeeping. Executors ran their users' callbacks on that same thread, and joblib's callback reads its next input.

## Fix

The futures have a condition whose `with` is native. A request and its entry are made in one native call. Whether the thread runs is a lock that the thread itself
takes, so starting one too many or too few does no lasting harm. Each Executor has a thread of its own, which starts calls and settles futures.
`submit` only packs a call and queues it.

## Tests

`futures_work_in_a_worker`, `futures_finish_and_the_driver_exits` and `inputs_from_an_executor` in `tests/bugs`, and `callback_that_blocks` in `tests/test_pools.py`.

## Cost

Each call passes between threads twice more. W4 has the measurement, which includes this.

## Review

An independent search. Ctrl-C during `map`, and then a new pool. A `Parallel` that is used again after an error, nested, and as a generator. None hung. A failure behind a `future()` that nobody read gave no warning: see H7b.
