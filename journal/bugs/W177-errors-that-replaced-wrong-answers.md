# W177: three fixes refuse rare programs that had worked (open)

## How it showed

- A method of the script's class leads to a frozenset of its instances. They are in a circle, or their `__hash__` or `__eq__` reaches another method indirectly. Loading raises `TypeError`.
- A dict's own `__setitem__` gives each value a link that the value's `__getstate__` drops. The task's copy lacks the link. One that copied each array now leaves it read-only.
- A string that looks like a query or a formula names a global that cannot be pickled, or a function that uses one. The call raises.

## Cause

They are the costs of [W160](W160-keys-of-a-scripts-class.md), [W171](W171-globals-are-copies.md) and [W168](W168-globals-named-in-a-string.md), in that order.

## Fix

Each was narrowed or reviewed, as its page says, and kept. Before, such a frozenset found none of its members and such a dict converted its values twice, both with no error,
and no query could name a global. Use a set, give the dict a `__setstate__`, or rename the global.

## Tests

The three `W177` cases in `tests/test_one_process.py` are expected to fail.

## Cost

None.
