# old-22: the test of `TenureDemandUnmet` fails

## How it showed

The review of the known bugs ran the lengthy tests, and `test_a_job_that_gets_no_cpu_is_reported` failed in 3 runs of 3.

## Cause

The test was out of date. A small job's first task now starts beside a long one of the same priority, so its job was not starved.

## Fix

The starved job has a lower priority. The rule and the assertions are unchanged, and the alert fires.

## Tests

`test_a_job_that_gets_no_cpu_is_reported`.

## Cost

None.
