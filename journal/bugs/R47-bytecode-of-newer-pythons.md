# R47: on Python 3.12 and 3.13, bytecode is misread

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

`_bytecode.py` is now the only reader of instructions, and gives them one form. It splits the fused ones of 3.13, and gives slices, methods, `super()` and keywords their older forms.
It puts a comprehension's steps into its function on 3.11 too, so the tests on 3.11 try the same reading as the others have.

No assumption is safe for every rule, so an unknown Python is checked instead: a sample must come out in the known form, or the call raises `RuntimeError`.
The forms of 3.14 that we know of are mapped, but no 3.14 was at hand to try.

A script's `type` aliases, `ParamSpec`s and `TypeVarTuple`s now travel with a function, and an import's generic functions are found under their own names.

Over 10,666 functions of the standard library, pytest, joblib and Dask, the three versions agree on what each reads, assigns and fills.
Rules that look only at a function's `co_names` still miss a comprehension's names on 3.11.

## Tests

The cases from `assigns_to_a_slice` to `alias_of_the_scripts` in `tests/bugs/test_python_versions.py`, which were expected failures, and `tests/bugs/test_bytecode.py`, which compares the versions over a corpus.

## Review

Slices, `super()`, comprehensions and aliases were tried on Python 3.12 and 3.13. A task could not return an instance of a script's class whose annotations or bases had an alias, a `ParamSpec` or a
`TypeVarTuple`, since the pickler of results did not know them. That is mended (`typing_form` in `tests/bugs/test_pauses_and_puts.py`). A generic alias that contains itself, as in `type Tree[T] = T | list[Tree[T]]`, still raises `TypeError` at the call.
