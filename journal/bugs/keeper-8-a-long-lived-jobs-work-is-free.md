# keeper-8: a long-lived job's work is free after 256 other jobs

## How it showed

A tester of the operator's tools found it. The job was billed 24 of 40 CPU seconds.

## Cause

A node kept the totals of 256 jobs. It dropped a running job's, started again from zero, and the head kept the maximum.

## Fix

The node's shell takes each ended attempt from the core, and forgets a job only when its driver is dead and a head has saved its part.

## Tests

`260_other_jobs`.

## Cost

See [bills as sums of parts](../bills-as-sums-of-parts.md).
