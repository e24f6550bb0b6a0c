# plugs-9: a later call overtook those of `imap`

## How it showed

A tester of pools and connectors found it. In a `Pool(1)`, `apply` read a total of 0 for 4,950.

## Cause

Each `imap` was fed from its own thread, a few calls at a time.

## Fix

One feeder takes the jobs in their order. Only in a pool of several workers does an iterator have its own.

## Tests

`plugs_9_`, and the generated programs of `test_pools_against_the_standard_ones.py`.

## Cost

As in the standard pool, an endless `imap` holds up the later calls of a `Pool(1)`.
