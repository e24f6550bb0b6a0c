# ripple-9: `Batch.values` repeats a lasting error for ever

## How it showed

A tester of the fixes to pools and queues found it. A batch has been cancelled, or a part has failed with `WorkerCrashedError` or another actor's `ActorDiedError`. Each `next` of `batch.values()` raises that again, so a loop that logs errors and goes on never ends.

It is a regression of 6341eaeb. At 1acf5991 the iterator ended after the error.

## Cause

`_Values.__next__` takes every error that is no `TaskError` for a provisional one, and stays at the same part.

## Fix

The iterator stays in its place only after an error for which `passing_errors.may_pass` is true: a provisional one, an interrupt, or the reader's lack of room. Any other error ends it. The check runs only after an error.

## Test

`the_values_end_after_a_lasting_error`, in `tests/batches/test_values_after_an_error.py`.
