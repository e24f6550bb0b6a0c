# W232: a worker repeats a module's relative move (partly open)

## How it showed

In a review of [W169](W169-surroundings-of-the-driver.md), a module called `os.chdir("..")` as it was imported. Its tasks read the files of the folder above the driver's, with no error.
They had been right before tasks followed their caller. A pool's calls were wrong before that too.

## Cause

The worker follows its caller to the new directory, and then imports the module, which moves again from there.

## Fix

A task's worker imports such a module in the directory in which the caller's import began, and then returns to the caller's present one.
If its machine lacks the caller's directory, the module's own move lasts, as before.

## What is left

Pools, and an import that came before `init`. Both are older than W169's fix, and nothing was built for them.

## Tests

"a module that moves as it is imported" and "modules that move to their own folders" in `tests/test_drivers_surroundings.py`. `W232-pool` there is expected to fail.

## Cost

None was measured.
