# R29: a dict or an array of the job's own class loses its attributes

Found by a tester, in the review of e9aff426.

## How it showed

A dict of the job's own class loses what its `__setitem__` keeps. An array of the script's class loses its attributes.

## Cause

Files and lines are those of e9aff426.

- [values 2](../finds/values.md#2-a-dict-of-the-jobs-own-class-loses-what-its-__setitem__-keeps): python/tenure/_mappings.py:30 takes the state from `__reduce_ex__`, and `defaultdict`'s has none. Line 57 then stores the raw entries without `__setitem__`, which in a pickle would have rebuilt the attribute, or the keys.
- [client 11](../finds/client.md#11-smaller-ones) has the cases and their causes.

## Fix

A `defaultdict` of the job's class that has a `__setitem__` is sent with its attributes (`_mappings.py`). If the keys of a dict's `items` are not those that it stores, they go through its `__setitem__`, as in `pickle`.
If that needs attributes that come later, so that `pickle` would fail, the stored entries are used.

Every pickler now sends the attributes of an array of the job's class, as that of modules' variables did. They count in its digest.
In both cases an attribute that cannot be pickled or has a random generator stays behind, as all do with `pickle`.

## Tests

The tester's cases are in `test_client.py` and `test_values.py`. `pytest tests/bugs -k "its_own_setitem_keeps or scripts_class_keeps_its_attributes"` runs them and their controls.

`test_dicts`, `test_arrays` and `test_the_attributes_of_an_array_are_in_its_digest` in `tests/test_value_fuzzer.py`.

## Cost

By reasoning: each such attribute is pickled once more, as a trial.

## Review

Two regressions were found and mended. Their cases are in `test_delivered_values.py`.

- A dict whose `items` show less than it stores, such as the last of several values, was filled again from them and lost the rest. A frozen one could not be loaded. Items now go through `__setitem__` only if their keys are not the stored ones.
  A dict that both changes its keys and hides values still gets only what `pickle` gives it.
- Each trial of an attribute pickled again all that it shared with others: 1,000 `defaultdict`s that know their parent took 12 s. The trials of one value now share a memo.
