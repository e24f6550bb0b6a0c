# R168: A global whose class derives from `defaultdict`, `Random` or `Fraction` arrives changed (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

A global `Rates(5)` derives from `defaultdict`, and its `__missing__` returns an attribute. In a task that attribute has its default, 1. So has an attribute of a subclass of `random.Random`. A `Percent(500)` that derives from `Fraction` is divided twice. A subclass of `OrderedDict` whose `__init__` needs an argument raises `TypeError`, and so does one of `SimpleNamespace` or `tzinfo`. The standard pool is right, since it forks.

No fault is needed. It breaks M1, M2, D30.

## Cause

Files and lines are those of db4d1e7c, under `python/tenure`. The cause was read in the code.

`_mappings.reduce` (`_mappings.py:37`) leaves a dict with no `__setitem__` to `pickle`, before it comes to the code that adds a `defaultdict`'s attributes. `_subclasses.base_of` (`_subclasses.py:25`) knows none of the other bases. Their pickles call the class again, and some have no attributes.

## Outcome

Partly undone, as the review says. This was the fix. A `defaultdict` with attributes, and a `defaultdict` or `OrderedDict` with its own `__init__`, go by `_mappings`. The factory is set afterwards, and if the constructor raises, the instance is made without it. `_subclasses` knows `Fraction`, `Random`, `SimpleNamespace` and `tzinfo`.

Where the base's pickle has no attributes, one that has a lock or a random generator is still left to the constructor, as in `pickle`.

## Tests

`-k "derives_from_a_librarys"` in `test_clients_fourth_review.py`, and `library_bases` in `test_values_of_the_script.py`.

## Cost

Such instances are pickled and loaded by Python code, which is slower and nests less deep.

## Review

The fix made right programs silently wrong, so it was undone for `Random`, `Fraction` and a `defaultdict` that has attributes. Their constructors used to make those attributes anew, and the fix put copies in their place. A module's sentinel was then another object, and a view of the keys no longer followed them. An attribute such as `super().get` raised `RecursionError`. No rule was evident that tells these from an attribute that must be copied.

It stays for `OrderedDict`, `SimpleNamespace` and `tzinfo`, whose pickles have always had their attributes, and for a `defaultdict` with none. Cycles, deep nesting and overridden lookups found nothing there.

Also open: a subclass of `Counter` or `Decimal` loses an attribute that is a random generator. The cases are in `test_review_of_values.py`.
