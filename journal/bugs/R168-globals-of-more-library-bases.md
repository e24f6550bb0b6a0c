# R168: A global whose class derives from `defaultdict`, `Random` or `Fraction` arrives changed (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

A global `Rates(5)` derives from `defaultdict`, and its `__missing__` returns an attribute. In a task that attribute has its default, 1. So has an attribute of a subclass of `random.Random`. A `Percent(500)` that derives from `Fraction` is divided twice. A subclass of `OrderedDict` whose `__init__` needs an argument raises `TypeError`, and so does one of `SimpleNamespace` or `tzinfo`. The standard pool is right, since it forks.

No fault is needed. It breaks M1, M2, D30.

## Cause

Files and lines are those of db4d1e7c, under `python/tenure`. The cause was read in the code.

`_mappings.reduce` (`_mappings.py:37`) leaves a dict with no `__setitem__` to `pickle`, before it comes to the code that adds a `defaultdict`'s attributes. `_subclasses.base_of` (`_subclasses.py:25`) knows none of the other bases. Their pickles call the class again, and some have no attributes.

## Proposed fix

Take the short way in `_mappings.reduce` only for classes that derive straight from `dict`. Add the other bases to `_subclasses`.

## Tests

The cases of R168 in `tests/bugs/open.txt`, from `test_clients_fourth_review.py`. `pytest --runxfail tests/bugs/test_clients_fourth_review.py -k "derives_from_a_librarys"` runs those and their controls.
