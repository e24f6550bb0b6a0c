# W136: a pickle's attribute brings an unrelated class's changes along

[Patches](R41-routes-to-a-modules-setting.md#fix) have since mended the rest, and its tests pass. What follows describes the earlier state.

## How it showed

A task reads `pickle.loads(saved).value`. The driver counts in a class of its own that has a method `value`. Each count needed new workers, which imported that class's module.
The results were right.

## Cause

The fix of [W101](W101-modules-named-by-chance.md) has only the names of attributes to tell which classes a pickle may have.

## Fix

Attributes of the built-in types do not count, nor do modules whose import calls anything with an effect. The rest was kept, since without it a pickled model misses the driver's changes.

## Tests

`what_travels_is_gone[W136]` in `tests/test_sent_state.py` is expected to fail.

## Why the rest stays

Take two programs with the same sources, whose tasks run `pickle.load(file).value` on a file that only the node has. In one the file holds an object of the class, and in the other it does not.
The driver must choose a call's workers before either runs, and it sees no difference between them. To leave the change behind would give the first a wrong number, so both pay for new workers.
