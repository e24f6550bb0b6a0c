# plugs-12: joblib's calls shared a large masked array

## How it showed

A tester of pools and connectors found it. A call's value was 5 where 1 is right.

## Cause

The calls of a batch were pickled apart only for a plain array of numbers.

## Fix

They are pickled apart for any large array.

## Tests

`plugs_12_`.

## Cost

Such an array is pickled for each call, and not for each batch. That was not timed.
