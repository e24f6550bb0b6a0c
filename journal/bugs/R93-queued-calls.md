# R93: a large queued call of an Executor saw later values (open)

Found by a tester of the clients, at e9aff426.

## How it showed

Six calls of a closure over a loop's variable returned 0 1 5 5 5 5 for 0 to 5, with no error. It took a call of over 64 KiB that had to wait in the queue.

## Cause

To save memory, `submit` threw such a call's pickle away, and the call was pickled again when it started.

## Fix

A call is pickled once, at `submit`. The second pickling is deleted, with `State.completed_by`. A large call that must wait is copied to the store, which spills (`_backlog.py`).

Two things keep a long queue from failing a program that worked before:

- The copy is cut into chunks of 256 KiB, and a pool stores equal chunks once. One array that is given to 10,000 calls takes the room of one.
- If the store and its disk are full, `submit` waits for the earlier calls and tries again. A callback cannot wait, so its future gets the `ObjectStoreFullError`.
  A call that starts takes the room of its own chunks, and no later `submit` can come in between.

## Tests

- `test_a_queued_call_has_its_closure_as_it_was_when_submitted` in `tests/bugs/test_calls_and_pools.py`.
- `test_a_queued_call_has_its_arrays_as_they_were_when_submitted` and `test_a_queue_may_be_larger_than_the_store_and_its_disk` in `tests/test_executor_calls.py`.

## Cost

`submit` copies and hashes each large call, and queued calls that differ take room on the driver's disk. While they fill it, other values find no room either.
On three cores, 300 calls of one array of 8 MB took 2.9 s for 0.9 s, and 150 calls of different ones from 0.6 to 2.4 s for 0.45 s. Small calls cost the same.

## Review

Tried: arrays of many layouts, frames, sparse matrices and handles in queued calls, 6,000 queued calls, interrupts in `submit`, and a full disk. Only the last found anything.
The earlier build finishes these programs, which are the cases of `test_a_queue_that_fills_the_disk_is_finished` in `tests/bugs/test_queued_calls.py`. Neither is mended.

- **`submit` waits for ever if its caller holds a lock that a callback wants.** The executor's thread is in that callback, and so settles no more calls. joblib holds such a lock.
- **The queue takes the room that its own calls' results need**, so some fail with `ObjectStoreFullError`.

Both would go if the queue stopped well short of filling the disk and kept further copies in memory, with no wait. A queue that is larger than both would then run out of memory.
