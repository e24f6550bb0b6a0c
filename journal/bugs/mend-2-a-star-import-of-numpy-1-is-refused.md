# mend-2: a star import of NumPy 1 cannot be compared

## How it showed

The fixer of caches found it by running more of the tests with NumPy 1.26.4. Two fresh imports of a module with `from numpy import *` are taken to differ.

## Cause

NumPy 1 exports `_UFUNC_API`, which is a `PyCapsule`. A module's variable that cannot be read counts as a difference.

## Fix

None yet.

## Tests

`test_two_fresh_imports_agree[star imports]`. `tests/runner/older_libraries.txt` leaves it out of `make test-older`.
