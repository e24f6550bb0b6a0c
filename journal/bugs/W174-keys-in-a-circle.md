# W174: objects that are each other's keys are not loaded properly (partly open)

## How it showed

A script's banks were hashed by their number, and each had a set of the others. A task that mentioned the list of banks raised `AttributeError`.
If the class had a default for that number, the sets lost members, with no error. An Executor's calls did the same.

## Cause

Python's pickle puts an object into a set before it has given that object its attributes. With a default, all such objects are equal.

## Fix

An object of the job's with its own `__hash__` may have a set or a dict of such keys, itself or in an attribute of its owner. It is then made together with its constant attributes, and with an owner or a plain table that the hash names (`_circles.py`). The rest follows as usual.
The sender first checks on a copy that these give the right hash. It holds for globals, arguments, results and pools.

## Still open

A class with a `__new__` or a `__del__` would notice that copy, and one with a `__reduce__` or a library's base says itself how it is made. They are loaded as `pickle` loads them.
So is an object whose hash needs the circle itself, or whose way back to the set is longer. Only a table's first key is looked at.

## Tests

`keys_may_be_in_a_circle_with` in `tests/test_script_pickles.py`, whose `W174` cases are expected to fail, and `if_the_function_mentions_them` in `tests/test_script_classes.py`.

## Cost

Such an object takes three times as long to pickle and to load, and twice the bytes, if it has such a set or dict: 2.2 s and 3 s for 100,000, on a busy machine.
Other objects with their own `__hash__` have their attributes looked through.

## Review

The fix at first applied to every frozen dataclass with a nested attribute. A call with a lattice of 30 levels did not end within 25 s, since it hashed each path, and 10,000 trades that share a tuple
took 16 s in place of 1.4 s. It now needs a set or a dict of keys. The test is "a frozen lattice". Keys with `__getstate__`, of attrs and in a graph of networkx were right.

## Outcome

Tried. Classes with a `__new__` or a `__del__` were made with their constant attributes first, like the others. That mended one of the six cases, `W174-del`. But the sender's trial copies then ran that `__del__` in the driver:
a list of closed objects had 4 entries after one call, where today's code and one process have none. So it was not kept.
