# stacks-14: older Polars cannot store times

## How it showed

A tester of older libraries found it. A frame with a column of datetimes raised `TypeError`.

## Cause

The reducer needs `CompatLevel`, which older versions lack.

## Fix

Those versions use their own pickle.

## Tests

`a_polars_column_of_times_can_be_stored`. `make test-older` runs it with the older libraries.

## Cost

With those versions, columns are copied and not read in place.
