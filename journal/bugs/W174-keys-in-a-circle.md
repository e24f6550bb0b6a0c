# W174: objects that are each other's keys are not loaded properly (open)

## How it showed

A script's banks were hashed by their number, and each had a set of the others. A task that mentioned the list of banks raised `AttributeError`.
If the class had a default for that number, the sets lost members, with no error. An Executor's calls did the same.

## Cause

Python's pickle puts an object into a set before it has given that object its attributes. With a default, all such objects are equal.

## Fix

None has been tried. [W160](W160-keys-of-a-scripts-class.md#review) mends this only for what is loaded along with the class. Hash such objects by identity, or keep their numbers in the sets.

## Tests

`refer_to_each_other_if_the_function` in `tests/test_script_classes.py` is expected to fail.

## Cost

None.
