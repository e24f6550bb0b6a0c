# values-13: an argument's method found only some of the script's subclasses

## How it showed

A tester of values and state found it. It called `__subclasses__()`.

## Cause

Only the function's code was searched for that name.

## Fix

The code in the call's manifest counts too. See [the manifest](../the-manifest.md).

## Tests

`an_arguments_method_finds_the_scripts_subclasses`.

## Cost

None was measured, and none is expected.
