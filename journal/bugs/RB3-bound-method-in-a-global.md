# RB3: An Executor parts a bound built-in method from its object (open)

Found by a tester, in the review of fb957a63.

## How it showed

The script has `draw = GENERATOR.random` or `emit = ROWS.append`. In an Executor's call the method may belong to a copy, so a seed is ignored and every path is the same, or the list stays empty.

No fault is needed. It takes a call that mentions the method before the object. `ProcessPoolExecutor` and `remote` are right.

## Cause

Files and lines are those of fb957a63. The cause was read in the code, and not confirmed by a patch.

`_CONSTANTS` has `BuiltinFunctionType` (`_script.py:40`), which is also the type of such a method. A constant piece owns no objects (`_script.py:183`), so the object is pickled a second time for its own name. Nor is a constant piece checked for the script's later changes (`_script.py:174`).

## Fix

Proposed, and not tried. Count a built-in as a constant only if its `__self__` is a module, a class or `None`.

## Tests

The cases of RB3 in `tests/bugs/open.txt`, from `test_client_programs.py`. `pytest --runxfail tests/bugs -k "bound_method_in_a_global or bound_append_in_a_global"` runs those and their controls.
