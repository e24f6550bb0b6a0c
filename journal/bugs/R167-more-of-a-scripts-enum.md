# R167: A script's enum loses its other values, its metaclass and its members' descriptions (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

An enum's members have a second value, in `_value2member_map_` or from Python 3.13's `_add_value_alias_`. In a task `Rating("Aaa")` is what `_missing_` returns, or raises. An enum's own metaclass is replaced by `EnumType`, so its `__iter__`, `__getitem__` and `__contains__` are gone. A member's `__doc__` is lost.

An enum with a property named `value` or `name` makes its task raise.

No fault is needed. It breaks M1, M2, D30.

## Cause

Files and lines are those of db4d1e7c, under `python/tenure`. The cause was read in the code.

Cloudpickle makes the copy with the metaclass of its last base, which `_make_copy` (`_classes.py:391`) repeats. `_value2member_map_` is not sent. `own_attributes` (`_classes.py:281`) leaves out special names. `contents_of` (`_classes.py:248`) and `set_member` (`_classes.py:482`) read `member.value`, and not `_value_`.

## Proposed fix

Send the metaclass, the extra entries of `_value2member_map_` and the members' `__doc__`. Read `_value_` and `_name_`.

## Tests

The cases of R167 in `tests/bugs/open.txt`, from `test_clients_fourth_review.py`. `pytest --runxfail tests/bugs/test_clients_fourth_review.py -k "enum_answers_as or property_named_value"` runs those and their controls.
