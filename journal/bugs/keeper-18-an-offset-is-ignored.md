# keeper-18: `tenure usage` ignores the offset of a time

## How it showed

A tester of the operator's tools found it. `--until 2027-01-01T06:00:00.000+01:00` was taken for 06:00 in UTC.

## Cause

The parser ignores what follows a fraction of a second.

## Fix

Such a time is refused, as it was with no fraction.

## Tests

`offset_of_a_time`.

## Cost

None.
