# R158: a checkpoint leaves out a call's finalizer, and what its thread changes (open)

Found by a tester, in the review of 2abdb65e.

## How it showed

The first call of an `Executor(1)` registered a `multiprocessing` finalizer that writes a list of rows, and each call added a row. After a drain, rows 3 to 5 of six were never written. After a kill, none was.

A call started a thread that loaded prices into a global. The thread ended, the node was drained or killed, and the next call's total was 0 for 30. Neither program raised.

It breaks N5, N7, D8, U1.

## Cause

Files and lines are those of 2abdb65e.

The checkpoint is taken as the call returns (python/tenure/_executor.py:358). The same line finds that the worker has threads or finalizers (`node_if_unfinished`), but only `shutdown` uses that.
`checkpoint` (python/tenure/_checkpoints.py:190) counts as complete all the same.

## Proposed fix

Mark a checkpoint as unmovable if a thread that a call started is alive, or if calls have added to the registry of finalizers. A new worker then raises `BrokenProcessPool`.

## Tests

In `tests/bugs/test_moves_and_departures.py`:

- `test_a_pool_of_one_keeps_the_finalizer_that_a_call_has_registered`
- `test_a_pool_of_one_keeps_what_a_calls_thread_has_loaded`
