# R158: a checkpoint leaves out a call's finalizer, and what its thread changes

Found by a tester, in the review of 2abdb65e.

## How it showed

The first call of an `Executor(1)` registered a `multiprocessing` finalizer that writes a list of rows, and each call added a row. After a drain, rows 3 to 5 of six were never written. After a kill, none was.

A call started a thread that loaded prices into a global. The thread ended, the node was drained or killed, and the next call's total was 0 for 30. Neither program raised.

It breaks N5, N7, D8, U1.

## Cause

Files and lines are those of 2abdb65e.

The checkpoint is taken as the call returns (python/tenure/_executor.py:358). The same line finds that the worker has threads or finalizers (`node_if_unfinished`), but only `shutdown` uses that.
`checkpoint` (python/tenure/_checkpoints.py:190) counts as complete all the same.

## Fix

A checkpoint is complete only if the worker has nothing of the program's left to do outside its calls (`_background.py`). Otherwise a new worker raises `BrokenProcessPool`.

- **A thread** counts if the exit waits for it, or if it can reach the job's code or variables. That is decided before the variables are looked at. Once it has ended, the next checkpoint
  is complete again, and has what the thread assigned between calls. One that the initializer started counts for good, since the next worker would start it again.
- **A finalizer** counts, since nobody knows whether a lost worker has run it. One that the initializer registered to close a library's object does not, if it reaches nothing that calls have changed.
- The threads and finalizers of `multiprocessing`, `concurrent.futures` and loky count only by what they reach, so a call may have used joblib.

## Tests

In `tests/bugs/test_moves_and_departures.py`:

- `test_a_pool_of_one_keeps_the_finalizer_that_a_call_has_registered`
- `test_a_pool_of_one_keeps_what_a_calls_thread_has_loaded`

`tests/bugs/test_exact_moves.py` has related cases, and moves that must still go on.

## Cost

Some moves that happened to be right now raise: with a daemon thread that runs the job's code, or after a kill with an initializer's finalizer that is the job's code.
While a worker has other threads or finalizers, each call looks at its variables once more.

## Review

No thread or finalizer was found to raise where no worker was lost. The cost is larger than one more look: beside a library's daemon and a table of 100,000 lists, a call took 106 ms for 14 ms.
