# K33: a head withheld verdicts for a tick after a join had ended its minority

No value was wrong.

## How it showed

Simulator seed 10442 broke `Progress`: the head withheld verdicts though it heard two of four members.

## Cause

The head counted its members only at a tick. In one poll it found that it heard one of three, and then admitted a fourth. It went on withholding for 250 ms.
That was so before. Other fixes only moved the seed's join onto the tick.

## Fix

A head that withholds verdicts counts again when a new member joins (`admit` in `cluster/head.rs`).

## Tests

`a_join_that_ends_a_minority_counts_at_once` in `crates/sim/tests/heads`.

## Cost

One count of the members for each join while verdicts are withheld.

## Review

Only read, and nothing was found. The count is the one that the next tick would make, and a verdict still needs its check of the quorum.
