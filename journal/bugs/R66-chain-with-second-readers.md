# R66: a chain whose steps each have a second reader keeps every argument

Found by a tester, in the review of e9aff426.

## How it showed

A chain whose steps each have a second reader keeps every argument, and fills the disk.

## Cause

Files and lines are those of e9aff426.

- [holding 9](../finds/holding.md#9-with-no-fault-a-chain-whose-steps-each-have-a-second-reader-keeps-every-argument-and-fails-with-objectstorefullerror): owner/lineage.rs `weigh` and results/retained.rs `kept_share` divide by `retains` at that moment. The weight settles at twice one batch, and `frees_kept_values` never holds, however far over the 32 MiB budget the exact total is.

## Fix

While the budget is exceeded, the scan weighs each result again as it passes (`weigh_again` in `owner/lineage.rs`). It comes to ancestors first, so one round
gives the shares of readers that have gone to those that remain. The chain's state is then cut as usual.

## Tests

`each_summarised` in `tests/bugs/test_holding.py`.

## Cost

Nothing within the budget. Over it, the scan also looks at each recipe's handles, within the same limit of work for each tick.
