# R166: A script's class with empty `__slots__` gets a `__dict__` (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

An abstract base has `__slots__ = ()`, and a `dataclass(slots=True)` derives from it. In a task its instances have an empty `__dict__`, so code that prefers `vars()` where there is one gives `{}` for `{'rate': 5}`. If the derived class has a slot for weak references, as each `attrs.define` has, the call raises `TypeError: __weakref__ slot disallowed`.

A class that has both slots and a `__dict__` has its slots' values in `vars()`.

No fault is needed. It breaks M1, C20, D30.

## Cause

Files and lines are those of db4d1e7c, under `python/tenure`. The cause was read in the code.

`_classes.reduce` (`_classes.py:135`) gives the copy its `__slots__` only if they are not empty and the class has no `__dict__`. [R153](R153-protocols-and-typed-dicts.md) mended only the condition on the metaclass.

## Outcome

Fixed. The copy is made with `__slots__` whenever the class was. `typing.NamedTuple` adds its own. A class whose metaclass is a module's is still made without them, since that metaclass runs again.

## Tests

`-k "slots_that_it_was_given"` in `test_clients_fourth_review.py`, and `slots` in `test_values_of_the_script.py`.

## Cost

An instance of a script's named tuple no longer takes new attributes in a task, as it does not in the script.

## Review

Tried: protocols, named tuples, `attrs`, private and empty slots, and slotted keys and containers. The cases are in `test_review_of_values.py`.

Mended, a regression: each call that used a script's `typing_extensions.NamedTuple` raised, since only `typing`'s was left to add its own slots. Any base that is a function now is.

Left open: the class whose metaclass is a module's.
