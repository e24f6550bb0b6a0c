# limits-1: an attempt's children are freed while another confined attempt is running

## How it showed

The simulator found it, once extensions of leases had changed its runs' timing. A task had been read, and a child of its losing attempt then started unconfined, so it could have rewritten the task's files.

## Cause

`end_confinement_if_alone` looked only at a task's rivals, and its current attempt is not one. So a superseded confined attempt counted as alone beside a current confined one, which then won.

## Fix

An attempt's descendants are freed only if it is its task's only confined attempt.

## Test

The simulator's `poison::nor_does_one_that_a_task_submits`.

## Cost

While two confined attempts are out, the children of both wait, until one is given up after 25 s.
