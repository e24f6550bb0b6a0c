# R99: `Executor.shutdown()` hung in a future's callback

Found by a tester of the clients, at e9aff426.

## How it showed

The running calls never settled, and the program never exited.

## Cause

The callback runs on the executor's thread, which then waited for itself. A callback of `handle.future()` did the same to the thread that resolves futures.

## Fix

On either thread, `shutdown` closes the executor, cancels if it was asked to, and raises `RuntimeError` where it would wait for calls. The standard pool raises too.
Returning instead would let the callback go on as if the calls had finished.

## Tests

- `test_a_pool_finishes_although_a_callback_shuts_it_down` in `tests/bugs/test_calls_and_pools.py`.
- `test_a_callback_of_a_handles_future_cannot_wait_for_an_executor` in `tests/test_executor_calls.py`.

## Review

Read, and nothing was found.
