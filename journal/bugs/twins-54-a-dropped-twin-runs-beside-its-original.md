# twins-54: a twin that nobody holds runs beside its original

## How it showed

The simulator found it, in seed 93001732 with `--twins`. A twin strayed while its lender lived. It ran as an ordinary attempt, beside its original.

## Cause

A twin's family was looked up through its outputs' entries. Nothing held those, so they had gone, though the task still had to run.

## Fix

The family is also looked up through the twin's own first run.

## Tests

The simulator's `nor_does_a_twin_whose_outputs_have_been_dropped`.

## Cost

None.
