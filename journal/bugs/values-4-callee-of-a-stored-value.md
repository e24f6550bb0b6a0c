# values-4: a `put` value called a function as it had been at the `put`

## How it showed

A tester of values and state found it. That function's closure, default, attribute or registry had changed.

## Cause

A global's version did not enter functions.

## Fix

It does now, so the function travels with the call. See [the manifest](../the-manifest.md).

## Tests

`a_put_values_callee_is_as_at_the_call` and `a_call_has_the_number_of_its_time`.

## Cost

None was measured, and none is expected.
