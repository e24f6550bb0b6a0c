# W164: the methods of a `put` value had the script's variables of that moment (open)

## How it showed

A script gave its book of trades to `put`, and then ran `for RATE in rates: price.remote(book)`. `Trade.value` read `RATE`, and `price` itself did not.
Every scenario had the first rate, with no error.

## Cause

[W18](W18-globals-of-arguments.md) gave those methods the variables that the task's function mentions. Any other came from the value's own pickle.

## Fix

The driver's `put` notes which of the script's variables its code mentions (`_put_globals.py`). It watches them. Once one has changed, a function that gets the handle as an argument, or has it
among its own variables, is from then on pickled and watched as if it mentioned that one too.

## Still open

- For a handle up to three levels inside lists, tuples and dicts, no variable is sent if one of those that have changed cannot be, or has the value's own objects. Sending that would part it from the value
  ([W175](W175-variables-parted-from-a-put.md)). A handle inside any other argument is not seen.
- A variable stays as it was at the `put`, with no error, while it cannot be pickled, or has the job's sentinels or keys that equal only themselves. So it does if it has
  been given handles, unless it had some, or was `None` or an empty dict.
- A class that arrives only in the `put` has the attributes that it had then ([W19](W19-old-class-attributes.md)), and so has the code of a helper that was replaced since. Sending the class with the function was not built:
  it would bring all the globals of its methods, as the first fix did (see Review).

## Tests

"the methods of an earlier put" in `tests/test_one_process.py`. The three `W164` cases there are expected to fail. `inside_an_argument` and `agrees_with_the_script_after` in `tests/test_script_pickles.py`, whose `W164` cases are expected to fail too. So is `helper_of_a_put` in `tests/bugs/test_leftover_cases.py`.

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

## Sending only what has changed: built and undone

The value's pickle ended with a mark for each attribute of its classes and each global of its methods. A call found its handles as its arguments were pickled, and its function carried the new contents of what had changed.
What the value's own code writes stayed behind. That put right a changed attribute, a table with the handle anywhere, sentinels and keys.

A reviewer ran 18 programs in one process, before the fix and with it. Ten that had been right were now wrong or failed, and two were far slower.

- Five had a set-up that the driver had run, noted through a setter, a local name, a helper, or an object with a flag of its own. The note travelled, so the worker skipped the set-up and gave a wrong answer with no error.
- Three lost an identity, with no error: `Book.active = book.rows`, `Book.a = Book.b = []`, and a module's constant that the value has too.
- Two failed because a worker could not load a new attribute that the task never read.
- Each call read the unchanged attributes and tables. A hundred calls took 0.86 s of CPU in place of 0.004 s with an array of 80 MB in the class, and 3.6 s in place of 0.006 s with a global dict of 100,000 entries and the handle in a list.

The old bug may be likelier than any one of these. But it has a simple remedy, and these were right programs, so the fix was undone. Three of the programs are now tests, in `agrees_with_the_script_after`.
Left to try: send only those attributes that are numbers or strings, and that the script's own top level assigns.

## Outcome

Tried. [Sending only what has changed](#sending-only-what-has-changed-built-and-undone) was built and undone. In a second attempt, a changed variable was sent whatever handles, sentinels, keys or shared objects it had.
That mended one of the seven cases, `W164-handles`, and a program that is right today failed ("cannot be sent apart from it" in `tests/test_one_process.py`). So it was not kept.

For `helper_of_a_put`, the `put` also watched the functions that its code mentions, and their `__code__`, and a changed one was sent with the task's function. That case passed.
But a script that defines the same helper again after the `put`, as a notebook's cell does, then gave a wrong answer with no error: the helper tests `it is MISSING`, and the value has that sentinel. It is right today, so the fix was undone.
