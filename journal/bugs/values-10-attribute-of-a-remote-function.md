# values-10: an attribute of a remote function was sent only once

## How it showed

A tester of values and state found it. `price.rate = 2` did not reach later tasks.

## Cause

Only the wrapped function was watched.

## Fix

All the attributes that are sent are watched.

## Tests

`an_attribute_of_a_remote_function`.

## Cost

None was measured, and none is expected.
