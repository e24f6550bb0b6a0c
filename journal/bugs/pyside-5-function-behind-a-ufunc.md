# pyside-5: a module's ufunc had another function in a task

## How it showed

A reviewer who looked for known causes in other places found it. A `numpy.frompyfunc` was replaced by one with another closure.

## Cause

Its reducer gives only a name, which was taken for the whole object.

## Fix

A name counts only for compiled code, or if it leads back to the object. Such a ufunc's function, and a Cython function's closure, are compared. Any other object counts as its attributes, or is unreadable if it is native.

Requiring every name to lead back refused `from scipy.special import *`, some of whose compiled ufuncs have no home. It also refused mocks, because of their sentinels.

## Tests

`behind_a_modules_ufunc` and `another_argument_is_a_difference`.

## Cost

None was measured, and none is expected.
