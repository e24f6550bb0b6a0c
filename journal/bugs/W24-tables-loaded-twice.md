# W24: a module's table was loaded twice (open)

## How it showed

A helper appended to a table unless a flag said that it had. A total of 7 came out as 14, if the driver had loaded the
table, or if two decorated functions each mentioned a global that differs in every process. The fix of
[W7](W7-module-globals.md) caused both.

## Cause

The table and its flag were parted. The driver's table stood in beside the worker's flag, or a function kept the flag
for itself and filled the worker's table.

## Fix

If a task has changed the length of the worker's tables, and of none of its function's own, what it assigned stays in
the module. A function keeps a plain copy of its globals, as before W7, if it mentions a table whose loader has set a
flag to `True`. Both rules go by appearances, so a loader that changes an array in place, or has another kind of flag,
is not recognised.

## Tests

"a module's table is loaded once" and "a table that the driver has loaded is not loaded again" in
`tests/test_one_process.py`.

What is left is shown by `test_the_remainder_of_a_bug_is_gone[W24]`, which is expected to fail:
two functions mention a list that differs at each import, and a loader adds to an array.

## Cost

By reasoning: two more passes over the module's namespace for each task that has values of the driver's.

## Review

An independent review broke it with a program that was right at d808c23: two decorated functions mentioned a run's random id, and a
loader added to an array, which doubled. A constant of the driver's no longer makes a function keep what it assigns. A table that
the driver has loaded now travels with its flag (W17), whatever their kinds. The two rules remain for a parent's values, and for
mutable values that differ at each import. The test is "a module's object is changed in place".

## Review of a third rule, which was undone

It went by the loader's code. A flag or a count stayed in the module if its loader took no arguments, wrote to a global table or array, and could reach no value of the caller's.
That mended the test's program. But a loader that also assigns a variable, as in `PARAMS["rate"] = 2; SCALE = 1.5; IS_READY = True`, left the flag behind without `SCALE`.
The next function skipped the loader and got `None`, where it had been right. Such a loader is no rarer than one that adds to an array, and with an argument the bug stayed anyway.
