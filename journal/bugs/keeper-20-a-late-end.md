# keeper-20: a job that ends with no head seems to end when the head returns

## How it showed

A tester of the operator's tools found it. `TOOK` was too long by the head's absence.

## Cause

A head dated each end by when it heard of it.

## Fix

The report that a driver leaves with nodes has the time at which it left.

## Tests

`keeps_its_bill_and_the_time_of_its_end`.

## Cost

None.
