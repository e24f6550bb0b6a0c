# seams-7: a handed-over task reads as cancelled

## How it showed

A reviewer of the core's design found it. A generator handed over a pending task, and the generator's attempt was then given up. Reads of the task raised `TaskCancelledError` for good.

## Cause

The original ended with its parent's attempt, and its twin took that for the task's own failure.

## Fix

A twin whose original ends with `Cause::GivenUp` strays, as it does when its lender is lost.

## Tests

`handed_over_outlives_the_generators_time_limit`.

## Cost

None.
