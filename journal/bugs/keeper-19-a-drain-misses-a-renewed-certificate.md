# keeper-19: a drain misses a renewed certificate

## How it showed

A tester of the operator's tools found it. The admin's certificate was renewed, and the old one expired, while `tenure drain` waited. It exited with 1.

## Cause

The command did not follow its files.

## Fix

It does, so it takes a new secret too.

## Tests

`renewed_while_it_waits`.

## Cost

None.
