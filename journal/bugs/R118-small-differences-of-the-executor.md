# R118: An Executor changes the class of a `SystemExit`, and its chunked `map` cannot be closed

Found by a tester, in the review of fb957a63.

## How it showed

A call's subclass of `SystemExit` comes back as a plain one. What `Executor.map` returns for a `chunksize` over 1 has no `close`.

`ProcessPoolExecutor` keeps the class, and returns a generator.

## Cause

Files and lines are those of fb957a63.

`_executor.py:356` carries only the code. `_executor.py:131` returns an `itertools.chain`.

## Fix

The `SystemExit` itself comes back, and `map` returns a generator that closes the one of the chunks.

## Tests

In `test_client_programs.py`. `pytest tests/bugs -k "exit_keeps_its_class or map_can_be_closed"` runs the cases, which failed before, and their controls.

## Review

A regression was mended: the exit's code was lost. It became a string if the exception had an attribute that cannot be pickled, and `None`, which means success, if `code` had been assigned.
The code now travels by itself again, beside the exception. The test is `exit_keeps_its_code` in `tests/bugs/test_small_mends.py`.
