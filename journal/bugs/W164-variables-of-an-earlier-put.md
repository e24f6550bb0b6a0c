# W164: the methods of a `put` value had the script's variables of that moment

## How it showed

A script gave its book of trades to `put`, and then ran `for RATE in rates: price.remote(book)`. `Trade.value` read `RATE`, and `price` itself did not.
Every scenario had the first rate, with no error.

## Cause

[W18](W18-globals-of-arguments.md) gave those methods the variables that the task's function mentions. Any other came from the value's own pickle.

## Fix

The driver's `put` notes which of the script's variables its code mentions (`_put_globals.py`). It watches them. Once one has changed, a function that gets the handle as an argument, or has it
among its own variables, is from then on pickled and watched as if it mentioned that one too.

## Still open

- A handle inside a list or another argument is not seen.
- A class that arrives only in the `put` has the attributes that it had then ([W19](W19-old-class-attributes.md)), and so has the code of a helper that was replaced since.

## Tests

"the methods of an earlier put" in `tests/test_one_process.py`. The two `W164` cases there are expected to fail.

## Cost

By reasoning: each such `put` and each call with its handle reads those variables, as in [W37](W37-large-values-changed-in-place.md#cost), and twice if the function mentions them too.
With an array of 80 MB, 100 calls were measured at 1.2 s, where they had taken 0.5 s.

A variable that has changed is a copy apart from the value, so it no longer shares objects with it ([W171](W171-globals-are-copies.md)). That makes a program wrong which adds
to a dict after the `put`, if its keys equal only themselves and the value has them. Methods also see it if the script replaces a variable by a dict of handles.

The driver keeps a few hundred bytes for each such `put` until it exits, and a replaced variable's old value for up to 5 s. Once it has made one, each call looks through its arguments.

## Review

The first fix sent every such variable with the function, changed or not. That parted it from the value: `self.cap is MISSING` became false, and `LIMITS.get(self, 0)` gave 0,
with no error, in programs that had been right. Now only a variable that has changed since the `put` is sent. The test is "a put value still shares objects".
Nobody else has reviewed that part.
