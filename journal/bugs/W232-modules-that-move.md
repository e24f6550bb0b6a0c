# W232: a worker repeats a module's relative move (partly open)

## How it showed

In a review of [W169](W169-surroundings-of-the-driver.md), a module called `os.chdir("..")` as it was imported. Its tasks read the files of the folder above the driver's, with no error.
They had been right before tasks followed their caller. A pool's calls were wrong before that too.

## Cause

The worker follows its caller to the new directory, and then imports the module, which moves again from there.

## Fix

A task's worker imports such a module in the directory in which the caller's import began, and then returns to the caller's present one.
If its machine lacks the caller's directory, the module's own move lasts, as before.

The same now holds in a pool, and for an import that came before `init` (`moving_imports` in `_call_settings.py`). An outer import goes on from an inner one's move.
After a module that was imported before tenure, and whose source has `chdir`, the worker returns to where it was.

## What is left

Nobody saw where an import began that came before tenure's. In a worker it begins in the present directory, so what it reads itself is from another one, or its move fails. Earlier versions did that too.
Two ideas were not built. To ignore its relative moves would break a module that moves, reads and moves back. `PWD` is not kept up by programs that start others.

## Tests

The cases about modules that move in `tests/test_drivers_surroundings.py`. `W232` there is expected to fail.

## Cost

By reasoning: a pass over the job's modules each time that a function is pickled, and one reading of the source of each that was imported before tenure.
