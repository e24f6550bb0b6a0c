# W21: a child task got the globals of an earlier parent

## How it showed

Three parents each set a rate in a global and called a child that read it. On one worker, every child got the first
rate.

## Cause

A worker pickled a remote function once, for the first task that called it.

## Fix

A worker pickles it again for each task that calls it, and keeps the template if the pickle is the same (`_remote.py`).
A function that leads only to modules and other such functions is still pickled once.

## Tests

"a child gets the globals that its own parent has" in `tests/test_one_process.py`.

## Cost

Each parent pickles its child function, with all its data, once. Measured on a busy machine, a parent with one trivial
child took about 100 µs when it did so, against 35 to 52 µs when it did not. By reasoning, a global that has become
unpicklable now fails later parents too.

## Review

An independent review found that a parent's changes to a *module* did not reach its child
([W31](W31-modules-of-a-parent.md)), nor did those made between two calls (W30). `_has_state` held: it only saves a pickle, and
errs towards pickling. A global that has become unpicklable fails with a clear error.
