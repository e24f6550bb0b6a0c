# core-83: a twin starts while its original runs

## How it showed

The simulator found it, in seed 82000647 with `--twins`. The caller was cut off and declared dead, and its twin gave up the original. The lender lived, and retried the original just after the twin had started.

## Cause

It is [seams-6](seams-6-a-twin-runs-beside-its-original.md). The twin waited for one lease, and nothing had stopped the original.

## Fix

The twin's owner asks the lender's node until the original has ended. The half of core-83 that was about children was seams-2.

## Tests

The simulator's `a_twin_does_not_start_while_its_original_runs`.

## Cost

See seams-6.
