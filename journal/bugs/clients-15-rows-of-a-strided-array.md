# clients-15: the rows of a strided array depended on their part's size

## How it showed

A tester of batches and connectors found it. An item failed or not, and a dot product differed in its last bits.

## Cause

The layout of a strided slice's pickle depends on its length.

## Fix

Each slice is made dense first, so every row is dense and read-only.

## Tests

`the_rows_of_a_strided_array` and `map_takes_the_items_that_the_built_in_takes`.

## Cost

An item that writes to such a row now always raises. It did so before only in some parts.
