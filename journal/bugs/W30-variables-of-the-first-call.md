# W30: every call had the script's variables of the first

## How it showed

After `for RATE in rates: task.remote()`, every task priced with the first rate. The guide said so, but nothing else did.

## Cause

A function was pickled once.

## Fix

Each call compares the function's globals, closure and class attributes with what it was pickled with, by identity, and also the
parts of small values (`_watch.py`). If any differs, it is pickled again, and workers load it afresh even if the pickle is equal.
Large values are [W37](W37-large-values-changed-in-place.md).

## Tests

"each call has the script's variables as they are then", "a variable that is set again starts afresh" and "a script's estimator
follows the script" in `tests/test_one_process.py`.

## Cost

This is a changed default. A call of a function with no variables took 1.8 µs of the caller's CPU, with one number 2.1 µs, with a
dict of 50 entries 5 µs, and with a small frame 30 µs. A loop that changes a variable pickles the function, with all its data, for
each call. The values that it was pickled with are kept until its next call.

## Review

It held in an independent review, with eight submitting threads, in IPython and under pytest, except that it kept views alive
([W85](W85-dropped-views.md)).
