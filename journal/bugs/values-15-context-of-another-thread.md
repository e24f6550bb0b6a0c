# values-15: an Executor's call had another thread's decimal context

## How it showed

A tester of values and state found it. Two threads shared the Executor.

## Cause

The pool's lock was released between reading the caller's state and packing the call.

## Fix

Both are one step. The pool's state, its pickle and its workers are one record, which is replaced whole.

## Tests

`the_decimal_context_of_its_own_thread` and `calls_that_overlap_each_have_their_own_threads_state`.

## Cost

None was measured, and none is expected.
