# W177: three fixes refuse rare programs that had worked (partly open)

## How it showed

- A method of the script's class leads to a frozenset of its instances. They are in a circle, or their `__hash__` or `__eq__` reaches another method indirectly. Loading raises `TypeError`.
- A dict's own `__setitem__` gives each value a link that the value's `__getstate__` drops. The task's copy lacks the link. One that copied each array now leaves it read-only.
- A string that looks like a query or a formula names a global that cannot be pickled, or a function that uses one. The call raises.

## Cause

They are the costs of [W160](W160-keys-of-a-scripts-class.md), [W171](W171-globals-are-copies.md) and [W168](W168-globals-named-in-a-string.md), in that order.

## Fix

- Keys in a circle are made with the attributes of their hash ([W174](W174-keys-in-a-circle.md)). A class that has a hash also gets, before its other attributes, each method that uses no data but numbers and strings.
- A value that pickles itself keeps the attributes that lead back to such a dict (`_mappings.py`). An array in the dict is read-only, as in any argument.
- A global that only a string names is left out if it cannot be pickled (`_quoted.py`).

## Still open

A frozenset is refused if the hash reaches a method indirectly, and that method reads a table. Loading the method first could lead to the frozenset, which cannot be filed again. Before the refusal, it found none of its members.

## Tests

`whose_hash_calls_a_function` and `globals_of_a_string_with` in `tests/test_script_pickles.py`. In `tests/test_one_process.py`, "frozensets in a circle", "needs a special method", "drops its link"
and "a string like a query". The case `W177` there is expected to fail.

## Cost

By reasoning: a global that a string names is pickled once more as a trial whenever its function is.

## Review

Queries that name a list of 200,000 numbers were right, and no slower. The rest was read, and its tests were run. The circles were narrowed: see [W174](W174-keys-in-a-circle.md#review).
