# R108: A class of the script has its attributes in the order of the alphabet

Found by a tester, in the review of fb957a63.

## How it showed

In a task or a pool's call, `vars(Trade)` of the script's class is in the order of the alphabet. Code that finds its columns or steps there swaps them.

No fault is needed. `ProcessPoolExecutor` keeps the order. loky has the same bug.

## Cause

Files and lines are those of fb957a63.

`_classes.reduce` (`_classes.py:109`) takes the body from cloudpickle, whose `_extract_class_dict` sorts the names.

## Fix

The body is sent and assigned in the order of `vars(cls)` (`_classes._whole_body`). Special names are sorted and come first, so that a copy has its original's digest.
An Executor's worker puts them in order once it has loaded them (`_classes.reorder`).

## Tests

In `test_client_programs.py`. `pytest tests/bugs -k "attributes_in_their_order"` runs the cases, which failed before, and their controls.

## Review

Enums, protocols, dataclasses, attributes shared with a base and converting metaclasses were right. Two regressions were mended, in `tests/bugs/test_pinned_programs_and_classes.py`:

- The id of a class that a module makes under another name depended on the order of its attributes. If those came from a set, workers had two classes and `isinstance` was false (`come_from_a_set`).
- An Executor's worker loaded a table of keys before a private helper's globals, or a constant, that their hash needed (`a_hash_may_need`). It loads in the order of the alphabet again,
  and then puts the attributes in the class's order, methods and data together (`in_one_order`).

Left: a hash that needs data whose name sorts after the table's still fails in an Executor.

## Review of the special names

Names that begin and end with `_`, such as `_id_`, now come first and in the order of the alphabet. The others keep their order, and no error was found. That has no test.
