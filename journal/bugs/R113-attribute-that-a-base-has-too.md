# R113: A class of the script loses an attribute that is the same object as its base's

Found by a tester, in the review of fb957a63.

## How it showed

The script's class repeats a value or a method of a base, and tasks lack that attribute. A subclass's `made = 0` follows its base's count, a class with two bases gets the other's flag, and an enum with `__str__ = str.__str__` prints `Currency.EUR` for `eur`.

No fault is needed. It shows in tasks and in all three connectors. `ProcessPoolExecutor` is right.

## Cause

Files and lines are those of fb957a63.

`_classes.reduce` (`_classes.py:109`) takes the body from cloudpickle, whose `_extract_class_dict` leaves out each attribute that `is` a direct base's.

## Fix

`_classes._whole_body` puts them back. It leaves out only an object with an identity that a module's base has too, since a copy of that would no longer be the base's.

## Tests

In `test_client_programs.py`. `pytest tests/bugs -k "that_its_base_has_too"` runs the cases, which failed before, and their controls.

## Review

Lists, methods, properties and class methods that a base has too were right in tasks and in an Executor, also in a circle. So were enums, protocols and dataclasses with slots. Nothing was found.
