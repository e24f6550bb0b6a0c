# stacks-14: older Polars cannot store times

## How it showed

A tester of older libraries and certificates found it. With Polars 0.19 or earlier beside pyarrow, a frame with a column of times cannot be stored.

## Cause

The conversion to Arrow uses `polars.CompatLevel`, which those versions lack.

## Fix

None has been built yet.

## Tests

`polars_column_of_times`, with older libraries.
