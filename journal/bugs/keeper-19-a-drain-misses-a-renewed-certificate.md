# keeper-19: a drain misses a renewed certificate

## How it showed

A tester of the operator's tools found it. `tenure drain` exits with 1 if its certificate is renewed, and the old one expires, while it waits.

## Cause

The command does not follow changes to its identity's file.

## Fix

None has been built yet.

## Tests

`certificate_that_is_renewed_while_it_waits`.
