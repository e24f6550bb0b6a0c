# R93: a large queued call of an Executor saw later values

Found by a tester of the clients, at e9aff426.

## How it showed

Six calls of a closure over a loop's variable returned 0 1 5 5 5 5 for 0 to 5, with no error. It took a call of over 64 KiB that had to wait in the queue.

## Cause

To save memory, `submit` threw such a call's pickle away, and the call was pickled again when it started.

## Fix

A call is pickled once, at `submit`. The second pickling is deleted, with `State.completed_by`. A large call that must wait is copied in memory (`_backlog.py`).
The copy is cut into chunks of 256 KiB, and equal chunks are kept once, so one array that is given to 10,000 calls takes the room of one.
If the running calls have filled the store, the next starts once one has ended. `submit` never waits for other calls.

## Tests

- `test_a_queued_call_has_its_closure_as_it_was_when_submitted` in `tests/bugs/test_calls_and_pools.py`.
- `test_a_queued_call_has_its_arrays_as_they_were_when_submitted` and `test_a_queue_may_be_larger_than_the_store_and_its_disk` in `tests/test_executor_calls.py`.

## Cost

`submit` copies and hashes each large call, and queued calls that differ take room in the driver's memory, as the standard pool's arguments do. A queue that is larger than the memory does not fit.
With the first fix, on three cores, 300 calls of one array of 8 MB took 2.9 s for 0.9 s, and 150 calls of different ones from 0.6 to 2.4 s for 0.45 s. Small calls cost the same.

## Review

Tried: arrays of many layouts, frames, sparse matrices and handles in queued calls, 6,000 queued calls, interrupts in `submit`, and a full disk. Only the last found anything.
The earlier build finishes these programs, which are the cases of `test_a_queue_that_fills_the_disk_is_finished` in `tests/bugs/test_queued_calls.py`. The first fix kept the queue in the store, and had `submit` wait when that was full:

- **`submit` waits for ever if its caller holds a lock that a callback wants.** The executor's thread is in that callback, and so settles no more calls. joblib holds such a lock.
- **The queue takes the room that its own calls' results need**, so some fail with `ObjectStoreFullError`.

Both went when the queue was moved to memory.
