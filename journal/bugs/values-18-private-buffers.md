# values-18: a buffer arrived with all of its value's bytes

## How it showed

A tester of values and state found it. The example class of PEP 574 had 2,180 bytes in place of 3, beside a SciPy matrix.

## Cause

Each private buffer was a slice of one object, and the class reads a view's `obj`.

## Fix

Each buffer is an object of its own, over the one private copy.

## Tests

`a_buffer_in_private_memory`.

## Cost

None was measured, and none is expected.
