# stacks-12: an unchanged spline is refused

## How it showed

A tester of older libraries found it. Every task that loaded a module with a `UnivariateSpline` raised `StateError`.

## Cause

FITPACK's arrays are longer than what it writes. Only the digests of results knew that.

## Fix

The digests of modules use the same reading.

## Tests

`a_module_may_have_a_smoothing_spline`.

## Cost

None was seen.
