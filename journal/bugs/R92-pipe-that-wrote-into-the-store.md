# R92: a pipe that was given to a call wrote into the store

Found by a tester of the clients, at e9aff426.

## How it showed

An Executor's call was given one end of a `multiprocessing.Pipe`, as the standard pool allows. Its `send` succeeded, nothing arrived, and an unrelated `put` read other numbers or could not be decoded.

## Cause

Plain `pickle` writes such an end as its descriptor's bare number. In a worker, that number was the store's shared memory, whose file position was at its start.

## Fix

The runtime's pickler refuses an end of a pipe with `TypeError`, as it does a socket. And the store's file position is now at its sealed end, so a stray `write` to that descriptor fails.

A program can still pass a bare number and write to it. That may reach a worker's other descriptors, as in any process. Of those the spill file has checksums, so no wrong bytes are delivered.

## Tests

- `test_a_call_that_is_given_a_pipe_leaves_other_values_alone` and `test_what_a_call_sends_down_a_pipe_arrives_or_the_call_is_refused` in `tests/bugs/test_calls_and_pools.py`.
- `test_a_stray_write_to_the_stores_descriptor_changes_no_value` in `tests/test_store.py`.

## Review

Somebody who did not write it found that a task could still return a pipe, since verified results have a pickler of their own. That is mended (`pipe_that_a_task_returns`).

There was one regression. A change to a module's list that had a pipe in it was dropped silently, as it always was for a list with a lock (`list_with_a_pipe`).
With [patches](R41-routes-to-a-modules-setting.md#fix), a task that uses such a list raises. Both tests are in `tests/bugs/test_retired_workers.py`.

## Cost

A call that has a pipe among its arguments or globals now raises, also if it never used it.
