# RB12: An Executor changes the class of a `SystemExit`, and its chunked `map` cannot be closed (open)

Found by a tester, in the review of fb957a63.

## How it showed

A call's subclass of `SystemExit` comes back as a plain one. What `Executor.map` returns for a `chunksize` over 1 has no `close`.

`ProcessPoolExecutor` keeps the class, and returns a generator.

## Cause

Files and lines are those of fb957a63. The cause was read in the code, and not confirmed by a patch.

`_executor.py:356` carries only the code. `_executor.py:131` returns an `itertools.chain`.

## Fix

Proposed, and not tried. Carry the exception itself in `_ExitError`. Return a generator that closes the inner one.

## Tests

The cases of RB12 in `tests/bugs/open.txt`, from `test_client_programs.py`. `pytest --runxfail tests/bugs -k "exit_keeps_its_class or map_can_be_closed"` runs those and their controls.
