# W164: the methods of a `put` value had the script's variables of that moment

## How it showed

A script gave its book of trades to `put`, and then ran `for RATE in rates: price.remote(book)`. `Trade.value` read `RATE`, and `price` itself did not.
Every scenario had the first rate, with no error.

## Cause

[W18](W18-globals-of-arguments.md) gave those methods the variables that the task's function mentions. Any other came from the value's own pickle.

## Fix

The driver's `put` notes which of the script's variables its code mentions (`_put_globals.py`). It watches them. Once one has changed, a function that gets the handle as an argument, or has it
among its own variables, is from then on pickled and watched as if it mentioned that one too.

## Attributes, and handles inside arguments

A class that arrived only in the `put` had its old attributes. So had tables, if the handle was inside an argument. Sending the class with the function would bring all the globals of its methods, and part them from the value (see Review).

So only what has changed is sent (`_put_updates.py`). The value's pickle ends with a mark for each attribute and each global. The call's handles are found as its arguments are pickled, and its function carries the new contents.
The task that loads the value puts them in place. They refer to the value's own classes and sentinels, and to its copies of a dict's keys, if that has up to 1,000. A child gets its parent's.

## Still open

Such a change stays behind, with no error, in these cases. Each has a test, named `W164-` and the word in brackets.

- It is a method or a helper (`method`). No fix was built. One is left to try: load the new function into the value's namespace, with the globals that it adds.
- The value's code writes it too, other than in a plain setter or a constructor's count (`written`). It may be a flag that notes a set-up, which the worker would then skip ([W106](W106-set-ups-in-other-forms.md)).
- It shared objects with the value or with another variable (`shared`). No copy can be right then ([W175](W175-variables-parted-from-a-put.md#still-open)).
- It has an instance of one of the value's own classes (`instance`). We built that and took it out: after `Desk.peers.append(desk)`, a desk counted its own copy as another, where it had been right.
  Left to try: a serial number for each object of the value, at a cost in memory.
- It has a lock (`lock`), which cannot be sent, or handles (`handles`), where the methods may still want the value. Or it has a class (`class`) or a key (`key`) that the value lacks. Sending those along is left to try.
- The handle reaches the task in another task's result (`result`), which the call cannot see. Or a parent hands it on, and mentions the global itself (`child`). Sending every change with every call is left to try.

The other changes stay behind with it, since they may make sense only together. But what the value's code writes, such as a cache, holds back only flags.
A global still travels by the first fix in most of these cases, if the handle is itself an argument.

## Tests

"the methods of an earlier put" and the four "since a put" in `tests/test_one_process.py`. `inside_an_argument` and `later_changes_with` in `tests/test_script_pickles.py`, whose `W164` cases are expected to fail.

## Cost

By reasoning: each such `put` and each call with its handle reads those variables, as in [W37](W37-large-values-changed-in-place.md#cost), and twice if the function mentions them too.
With an array of 80 MB, 100 calls were measured at 1.2 s, where they had taken 0.5 s.

A variable that has changed is a copy apart from the value, so it no longer shares objects with it ([W175](W175-variables-parted-from-a-put.md)). Methods also see it if the script
sets one to `None` to free its memory. Each change pickles the variable once more as a trial: with a dict of 100,000 entries, a call after a change took 80 ms in all. One that stays behind is tried at every call.

A `put` with the script's classes walks its objects once: 100,000 trades took 1.0 to 1.4 s of CPU in place of 0.7 s, on a busy machine. Each call with the handle reads those classes' attributes, which took 5 ms for a dict
of 100,000 entries. The first call after a change pickles its arguments twice, and its function again.

The driver keeps a few hundred bytes for each such `put`, or more for a class with many attributes, until it exits, and a replaced variable's old value for up to 5 s. Once it has made one, each call looks through its arguments, and the lists and dicts in them.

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
