# clients-8: `map` over a table took too few items

## How it showed

A tester of batches and connectors found it. Eight columns of three rows gave three items.

## Cause

`len` was taken for the number of items.

## Fix

That holds only for ranges, arrays, batches and the built-in containers. Anything else is read to its end.

## Tests

`a_table_that_has_fewer_rows` and `map_takes_the_items_that_the_built_in_takes`.

## Cost

None was measured, and none is expected.
