# W160: a dict did not find keys of the script's own class

## How it showed

A script had a frozen dataclass `Currency`, a global `RATES` with such keys, and a method that returned `RATES.get(self, 1.0)`. In a task
every rate was 1.0, with no error. Sets failed in the same way. With a named tuple, slots or `__setstate__`, loading raised instead.

## Cause

A script's class is made empty, and gets its attributes once all of them are loaded. Loading the method loaded `RATES`. The class had no
`__hash__` yet, so the keys were filed by their identity.

## Fix

The pickle first gives the class `__hash__` and `__eq__`, then `__setstate__` or a named tuple's `__new__`, each with the attributes that
its code mentions (`_classes.py`). The rest follows.

It does not help if `__hash__` itself leads to the dict, as through a helper that reads it.

## Tests

`finds_its_instance_among_the_keys` and `of_a_class_that_a_task_made` in `tests/test_script_classes.py`.

## Cost

Such a class's pickle is a little longer. Loading raises `TypeError` if a method leads to a frozenset whose members cannot be hashed yet, as in a circle.
Before, that frozenset could be iterated, but found none of them.

## Review

Two kinds of program that had been right now raised `AttributeError`: objects in a circle through a set, and a hash that reaches another method through a
function. Such a key is now hashed by its identity at first, and its sets and dicts are filed again once the class is whole (`_keys.py`). Lookups in them are right too.
The tests are `refer_to_each_other_if_a_method` and `a_method_that_it_does_not_mention`. Nobody else has reviewed that part.

Keys of attrs and pydantic were right. A circle that is loaded after its class is [W174](W174-keys-in-a-circle.md).

A second review found five more programs refused. Their hash needed `__getitem__`, `__iter__` or a dataclass's fields, or their `__eq__` a later method. Any failure of either now files the key
by its identity (`special_methods_that_are_yet`), which nobody else has reviewed. The refusal of a frozenset was [W177](W177-errors-that-replaced-wrong-answers.md).
