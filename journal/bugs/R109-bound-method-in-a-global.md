# R109: An Executor parts a bound built-in method from its object

Found by a tester, in the review of fb957a63.

## How it showed

The script has `draw = GENERATOR.random` or `emit = ROWS.append`. In an Executor's call the method may belong to a copy, so a seed is ignored and every path is the same, or the list stays empty.

No fault is needed. It takes a call that mentions the method before the object. `ProcessPoolExecutor` and `remote` are right.

## Cause

Files and lines are those of fb957a63.

`_CONSTANTS` has `BuiltinFunctionType` (`_script.py:40`), which is also the type of such a method. A constant piece owns no objects (`_script.py:183`), so the object is pickled a second time for its own name. Nor is a constant piece checked for the script's later changes (`_script.py:174`).

## Fix

A built-in method that is bound to an object is no constant (`_script._is_bound`).

## Tests

In `test_client_programs.py`. `pytest tests/bugs -k "bound_method_in_a_global or bound_append_in_a_global"` runs the cases, which failed before, and their controls.

## Review

Only the code was read. Nothing was found.
