# W14: a class that a task made changed identity in a rebuild

## How it showed

`Side.BUY == Side.BUY` was false for two values from one result, read before and after its node died.

## Cause

Cloudpickle tracks such a class by a random id, which the digest leaves out. So the rebuild passed, with another class.

## Fix

The id is now a hash of the task's lineage, the class's digest, and how many equal classes the task has pickled before
(`_classes.py`). The lineage of a driver's call is its id. That of a nested call is made from its parent's and its place
among the parent's calls, since a rebuilt parent's children have new ids. Different tasks still make different classes.
A class that a module holds under another name, as in `Row = namedtuple("Record", ...)`, is found in the reader's module.

## Tests

`test_class_that_a_task_made_is_the_same_class_after_a_rebuild`. In `tests/test_one_process.py`, "classes that tasks made
outlast a rebuild" and "a module's class with another name is itself".

## Cost

A call's arguments have a new field, of one byte from a driver and up to eleven from a task. A class that a task makes is
pickled once more.
