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

Such a class's pickle is a little longer. Objects that refer to each other in a circle through a set, and that are hashed by an attribute, now raise
`AttributeError` if a method leads to them. They always did for a module's class. Before, they loaded into a set that could not find them.
