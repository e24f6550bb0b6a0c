# R47: on Python 3.12 and 3.13, bytecode is misread (open)

Found by a tester, in the review of e9aff426.

## How it showed

On 3.12 or 3.13, bytecode is misread in six ways. Four workers draw the same number.

## Cause

Files and lines are those of e9aff426.

- [python_versions 3](../finds/python_versions.md#3-on-312-and-313-x---and-xab---are-not-seen-as-writes): _reach.py:464 knows only `STORE_SUBSCR`, and 3.12 has `STORE_SLICE`. By reading, so do _reach.py:328, _script_settings.py:76 and _originals.py:37.
- [python_versions 4](../finds/python_versions.md#4-on-313-selfx--local-and-selftablekey--local-are-not-seen-as-writes): _reach.py:463 looks for `argrepr == "self"`. 3.13 fuses the two loads into `LOAD_FAST_LOAD_FAST`, which has the value's position.
- [python_versions 5](../finds/python_versions.md#5-on-312-and-313-the-rule-for-a-scripts-__new__-is-the-wrong-way-round): _originals.py:37-38 counts `super()` as a call, which is `LOAD_SUPER_ATTR` from 3.12. It also lacks 3.13's `CALL_KW`.
- [python_versions 6](../finds/python_versions.md#6-the-syntax-of-312-pep-695) has the cases and their causes.
- [python_versions 7](../finds/python_versions.md#7-on-312-and-313-each-worker-draws-its-own-scenarios-where-it-had-the-drivers): comprehensions are inlined, so `uses_in` (_reach.py:460) now sees the generator, and the loader is left to the worker (_changes.py `_left_by`). With a generator expression all three versions are right. With a `for` loop all three are wrong, which is near W244.
- [python_versions 10](../finds/python_versions.md#10-smaller) has the cases and their causes.

## Fix

[Patches](R41-routes-to-a-modules-setting.md#fix) have mended the scenarios that are drawn on first use, and `uses_in` now reads the fused loads of 3.13. For the rest, none has been tried yet. The tester's notes propose one.

## Tests

The cases of R47 in `tests/bugs/open.txt`, from `test_python_versions.py`. `pytest --runxfail tests/bugs -k "assigns_to_a_slice or through_a_slice or from_a_singleton or each_trade_once or own_connection_although or own_scratch_path or new_that_only_counts or singleton_is_one_object_in_a_task or drawn_on_first_use or or_the_task_raises or calls_a_generic_function or alias_of_the_scripts"` runs those and their controls.
