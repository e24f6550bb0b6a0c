# R66: a chain whose steps each have a second reader keeps every argument (open)

Found by a tester, in the review of e9aff426.

## How it showed

A chain whose steps each have a second reader keeps every argument, and fills the disk.

## Cause

Files and lines are those of e9aff426.

- [holding 9](../finds/holding.md#9-with-no-fault-a-chain-whose-steps-each-have-a-second-reader-keeps-every-argument-and-fails-with-objectstorefullerror): owner/lineage.rs `weigh` and results/retained.rs `kept_share` divide by `retains` at that moment. The weight settles at twice one batch, and `frees_kept_values` never holds, however far over the 32 MiB budget the exact total is.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The case of R66 in `tests/bugs/open.txt`, from `test_holding.py`. `pytest --runxfail tests/bugs -k "each_summarised"` runs those and their controls.
