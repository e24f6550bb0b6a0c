# pricer-14: a cached curve is refused

## How it showed

A tester of pricing code found it. The driver has used a QuantLib curve under `functools.cache`. Every task that loads that module raises `StateError`.

## Cause

The cached result cannot be pickled, so it cannot be compared with the worker's, and that counts as a difference.

## Fix

None has been built yet.

## Tests

`may_have_used_a_cached_quantlib_curve`.
