# values-21: a lambda in a stored Polars query had the globals of the `put`

## How it showed

A tester of values and state found it. The rate had changed since.

## Cause

Polars pickles the lambda itself, and returns only bytes.

## Fix

A `put` is told of each function that cloudpickle writes meanwhile. No new value can reach such a function, so the call raises if one of its globals has changed.

## Tests

`a_function_in_a_put_query`.

## Cost

None was measured, and none is expected.
