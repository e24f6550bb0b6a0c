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

- For a handle up to three levels inside lists, tuples and dicts, variables are sent only if all that its methods read are constants, such as numbers and dates. Sending a table too would part it from the value in more programs
  ([W175](W175-variables-parted-from-a-put.md)). A handle inside any other argument is not seen.
- A variable stays as it was at the `put`, with no error, while it cannot be pickled, or has the job's sentinels or keys that equal only themselves. So it does if it has
  been given handles, unless it had some, or was `None` or an empty dict.
- A class that arrives only in the `put` has the attributes that it had then ([W19](W19-old-class-attributes.md)), and so has the code of a helper that was replaced since. Sending the class with the function was not built:
  it would bring all the globals of its methods, as the first fix did (see Review).

## Tests

"the methods of an earlier put" in `tests/test_one_process.py`. The three `W164` cases there are expected to fail. `inside_an_argument` in `tests/test_script_pickles.py`.

## Cost

By reasoning: each such `put` and each call with its handle reads those variables, as in [W37](W37-large-values-changed-in-place.md#cost), and twice if the function mentions them too.
With an array of 80 MB, 100 calls were measured at 1.2 s, where they had taken 0.5 s.

A variable that has changed is a copy apart from the value, so it no longer shares objects with it ([W175](W175-variables-parted-from-a-put.md)). Methods also see it if the script
sets one to `None` to free its memory. Each change pickles the variable once more as a trial: with a dict of 100,000 entries, a call after a change took 80 ms in all. One that stays behind is tried at every call.

The driver keeps a few hundred bytes for each such `put` until it exits, and a replaced variable's old value for up to 5 s. Once it has made one, each call looks through its arguments, and the lists and dicts in them.

## Review

The first fix sent every such variable with the function, changed or not. That parted it from the value: `self.cap is MISSING` became false, and `LIMITS.get(self, 0)` gave 0,
with no error, in programs that had been right. Now only a variable that has changed since the `put` is sent. The test is "a put value still shares objects".
Nobody else has reviewed that part.

A second review found that programs which filled a dict with such keys between their `put`s still got 0, and that a connection or a dict of handles, assigned after the `put`, made calls fail.
Such variables now stay as they were (`_put_trial.py`; "cannot be sent apart" and `are_then_put`). Nobody else has reviewed that. What stays is [W175](W175-variables-parted-from-a-put.md).
It is right that the methods see later globals: the guide says that they share the task's, and one process agrees.

## Review of the later fix

For a handle inside a list, a flag that says a table is loaded was sent without the table, and a method that had been right returned 0. Constants no longer travel if the methods read a table too.
The test is "a flag that says a table is loaded".
