# clients-12: keys of a global table missed it as the items of an array

## How it showed

A tester of batches and connectors found it. Each lookup gave its default.

## Cause

Only lists were checked.

## Fix

That of [clients-1](clients-1-array-of-handles.md).

## Tests

`keys_of_a_global_table_in_an_array`.

## Cost

None was measured, and none is expected.
