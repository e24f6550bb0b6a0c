# W164: the methods of a `put` value had the script's variables of that moment

## How it showed

A script gave its book of trades to `put`, and then ran `for RATE in rates: price.remote(book)`. `Trade.value` read `RATE`, and `price` itself did not.
Every scenario had the first rate, with no error.

## Cause

[W18](W18-globals-of-arguments.md) gave those methods the variables that the task's function mentions. Any other came from the value's own pickle.

## Fix

The driver's `put` notes which of the script's variables its code mentions (`_put_globals.py`). A function that gets the handle as an argument, or has it
among its own variables, is from then on pickled and watched as if it mentioned them too.

## Still open

- A handle inside a list or another argument is not seen.
- A class that arrives only in the `put` has the attributes that it had then ([W19](W19-old-class-attributes.md)), and so has the code of a helper that was replaced since.

## Tests

"the methods of an earlier put" in `tests/test_one_process.py`. The two `W164` cases there are expected to fail.

## Cost

By reasoning: such a function's pickle has those variables, and each call reads them, as in [W37](W37-large-values-changed-in-place.md#cost). A worker's calls of it
share them, where each had a fresh copy. The driver keeps about 100 bytes for each such `put` until it exits. Once it has made one, each call looks through its arguments.
