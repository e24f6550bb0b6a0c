# values-11: an enum's member went back to an old attribute

## How it showed

A tester of values and state found it. Another task in the worker had read an older `put`.

## Cause

A function restored its classes' attributes, but not those of their members.

## Fix

`classes.Saved` has all that a load may replace, and is used for functions and for per-worker objects.

## Tests

`an_enums_member_is_as_at_the_call`.

## Cost

None was measured, and none is expected.
