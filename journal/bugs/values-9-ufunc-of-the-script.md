# values-9: a ufunc kept the globals of the first call

## How it showed

A tester of values and state found it. It was made by `numpy.frompyfunc`.

## Cause

The watch took every ufunc for a constant.

## Fix

It follows such a ufunc's function, and is also given every function that the pickler has written. See [the manifest](../the-manifest.md).

## Tests

`a_ufunc_of_the_script` and `a_call_has_the_number_of_its_time`.

## Cost

None was measured, and none is expected.
