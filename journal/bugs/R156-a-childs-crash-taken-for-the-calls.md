# R156: A pool of one worker forgets a call whose child crashed or overran

Found by a tester, in the review of 2abdb65e.

## How it showed

A call of an `Executor(1)` counts in a global, and then its `get` of a child raises `WorkerCrashedError` or `TaskTimeoutError`. The pool's worker is killed before the next call. The new worker goes on without that count, and raises nothing: 2 for 3. The exception also has a stray attribute `_tenure_report`.

If the child raises an ordinary exception, the count is kept.

It breaks N5.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

`_on_done` (`_executor.py:275`) skips the report of an error that is one of `_ENDS_OF_A_WORKER`, since its worker has gone. But a `TaskError` is also of the class that the call raised, so a child's crash passes for the call's own.

## Fix

The report of a `TaskError` is always read, whatever else its class derives from.

## Tests

They are in `test_everyday_scripts.py`. `pytest tests/bugs -k before_its_child_failed` runs those and their control.
