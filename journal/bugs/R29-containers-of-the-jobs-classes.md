# R29: a dict or an array of the job's own class loses its attributes (open)

Found by a tester, in the review of e9aff426.

## How it showed

A dict of the job's own class loses what its `__setitem__` keeps. An array of the script's class loses its attributes.

## Cause

Files and lines are those of e9aff426.

- [values 2](../finds/values.md#2-a-dict-of-the-jobs-own-class-loses-what-its-__setitem__-keeps): python/tenure/_mappings.py:30 takes the state from `__reduce_ex__`, and `defaultdict`'s has none. Line 57 then stores the raw entries without `__setitem__`, which in a pickle would have rebuilt the attribute, or the keys.
- [client 11](../finds/client.md#11-smaller-ones) has the cases and their causes.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 7 cases of R29 in `tests/bugs/open.txt`, from `test_client.py` and `test_values.py`. `pytest --runxfail tests/bugs -k "its_own_setitem_keeps or scripts_class_keeps_its_attributes"` runs those and their controls.
