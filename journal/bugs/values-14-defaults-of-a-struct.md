# values-14: a task had its worker's default of a msgspec struct

## How it showed

A tester of values and state found it. The default differed at each import, and nothing raised.

## Cause

Only a class's dict was read, and a native metaclass has fields of its own.

## Fix

Every field that a metaclass shows through a descriptor is compared as an attribute of the class. One that cannot be read is a difference.
Refusing every native metaclass was rejected, since sound programs derive from classes of `ctypes` and pybind11.

## Tests

`the_callers_default_of_a_struct` and `another_argument_is_a_difference`.

## Cost

None was measured, and none is expected.
