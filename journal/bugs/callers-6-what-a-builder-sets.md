# callers-6: a second function missed what a builder had put in a global

## How it showed

A second tester of batches and connectors found it. It found the object already built.

## Cause

The builder had written to the first function's copy of the globals.

## Fix

An object whose build has changed those is given only to that function.

## Tests

`a_second_function_sees_what_the_builder_has_set`.

## Cost

Such an object is built once for each function.
