# RB2: A class of the script has its attributes in the order of the alphabet (open)

Found by a tester, in the review of fb957a63.

## How it showed

In a task or a pool's call, `vars(Trade)` of the script's class is in the order of the alphabet. Code that finds its columns or steps there swaps them.

No fault is needed. `ProcessPoolExecutor` keeps the order. loky has the same bug.

## Cause

Files and lines are those of fb957a63. The cause was read in the code, and not confirmed by a patch.

`_classes.reduce` (`_classes.py:109`) takes the body from cloudpickle, whose `_extract_class_dict` sorts the names.

## Fix

Proposed, and not tried. Build the body in the order of `vars(cls)`, and assign in that order, also the methods that `_first_methods` sets early.

## Tests

The cases of RB2 in `tests/bugs/open.txt`, from `test_client_programs.py`. `pytest --runxfail tests/bugs -k "attributes_in_their_order"` runs those and their controls.
