# squeeze-12 and reports-15: each `put` woke every reader

## How it showed

A tester of scarce resources found it. 1,000 items took 0.9 s with 10 readers, and 18 s with 2,000.

## Cause

All calls waited on one condition.

## Fix

Readers and writers wait in two lines. Each item wakes one reader, and each free place admits one writer.

## Tests

`two_thousand_readers`, `thousands_of_readers_waiting`.

## Cost

None is known.
