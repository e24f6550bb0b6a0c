# stacks-12: an unchanged spline is refused

## How it showed

A tester of older libraries and certificates found it. A module has a `UnivariateSpline` that nobody changes, and every task raises `StateError`.

## Cause

The spline's arrays end in memory that was never written. The digests of results allow for that, and those of modules do not.

## Fix

None has been built yet.

## Tests

`a_module_may_have_a_smoothing_spline`.
