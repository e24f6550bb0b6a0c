# R167: A script's enum loses its other values, its metaclass and its members' descriptions (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

An enum's members have a second value, in `_value2member_map_` or from Python 3.13's `_add_value_alias_`. In a task `Rating("Aaa")` is what `_missing_` returns, or raises. An enum's own metaclass is replaced by `EnumType`, so its `__iter__`, `__getitem__` and `__contains__` are gone. A member's `__doc__` is lost.

An enum with a property named `value` or `name` makes its task raise.

No fault is needed. It breaks M1, M2, D30.

## Cause

Files and lines are those of db4d1e7c, under `python/tenure`. The cause was read in the code.

Cloudpickle makes the copy with the metaclass of its last base, which `_make_copy` (`_classes.py:391`) repeats. `_value2member_map_` is not sent. `own_attributes` (`_classes.py:281`) leaves out special names. `contents_of` (`_classes.py:248`) and `set_member` (`_classes.py:482`) read `member.value`, and not `_value_`.

## Outcome

Fixed. The runtime reduces and makes such an enum itself, by `_name_` and `_value_`. The copy gets its metaclass, whose `__new__` is not run again, and the other entries of `_value2member_map_`. Members keep all attributes but the four that `enum` gives them. An enum with no members keeps its `_generate_next_value_`, for those that a task derives from it. If that method uses data, which may not be picklable, the copy's raises instead.

A global that was a member whose value is a list made an Executor's call raise `RecursionError`, since its piece and its class's needed each other. Such a member now goes by its name.

## Tests

`-k "enum_answers_as or property_named_value"` in `test_clients_fourth_review.py`, and `metaclass`, `other_values`, `list_as_value` and `numbering` in `test_values_of_the_script.py`.

## Cost

The metaclass is sent, with the globals that it uses.

## Review

Tried: ten metaclasses, flags, mixed-in types, cached lookups and special attributes. The cases are in `test_review_of_values.py`.

Mended, a silent regression: a member was loaded through its metaclass's `__call__`. If that looks members up by position or by name, a task got another member, or raised. Such a member is now loaded by `EnumType.__call__`.

Left open, a regression: a call raises if the script's metaclass uses a lock or has a `WeakValueDictionary`, since it is now sent. So does a task's, if a member has a lock under a special name.

A later review of the mend found no regression with flags, or with `None`, lists and tuples as values. A member whose value is `object()` or NaN raises in a task, as before the fix.
