# RB2: A class of the script has its attributes in the order of the alphabet

Found by a tester, in the review of fb957a63.

## How it showed

In a task or a pool's call, `vars(Trade)` of the script's class is in the order of the alphabet. Code that finds its columns or steps there swaps them.

No fault is needed. `ProcessPoolExecutor` keeps the order. loky has the same bug.

## Cause

Files and lines are those of fb957a63.

`_classes.reduce` (`_classes.py:109`) takes the body from cloudpickle, whose `_extract_class_dict` sorts the names.

## Fix

The body is sent and assigned in the order of `vars(cls)` (`_classes._whole_body`). Special methods that loading needs early keep their early place.
An Executor's worker assigns methods before data, and special names before others, and has each of those in order.

## Tests

In `test_client_programs.py`. `pytest tests/bugs -k "attributes_in_their_order"` runs the cases, which failed before, and their controls.
