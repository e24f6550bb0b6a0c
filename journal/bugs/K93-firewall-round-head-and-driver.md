# K93: a firewall that rejects, round the head and a driver, repeats finished work (open)

No value was wrong.

## How it showed

In the review of [K90](K90-driver-cut-off-with-the-head.md). That bug's test was run with a firewall that answers with a reset, in place of one that drops. After a cut of 7 s, 54 of its 136 tasks had run again.

## Cause

From reading the code: the driver's connections are refused, and the head still answers, which the driver takes to show that there is no firewall (`take_refusals` in `cluster/isolation.rs`).
So it acts at once, as if every node had crashed. A head that has lost touch with a node also takes a refusal for its death.

## What was tried

Nothing was built. A fix is left to try: neither would believe refusals while most members refuse at once. That would delay the recovery from a real crash of most nodes.

## Tests

`rejects_round_the_head` in `tests/bugs/test_checked.py` is expected to fail. It has real processes, since the simulator's firewall goes round a driver alone.
