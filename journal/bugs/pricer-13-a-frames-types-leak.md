# pricer-13: a change to the type of a frame's index reaches later tasks

## How it showed

A tester of pricing code found it. So did a change to the storage of its strings.

## Cause

The digest of a frame had neither.

## Fix

It has both.

## Tests

`test_13_` in `test_pricing_code.py`.

## Cost

None was seen.
