# leads-1 (known-3): a ready, kept result is lost behind a slow link

Found by a tester who reproduced the known bugs.

## How it showed

Two of six machines were paused, cut off or killed, and 18 to 21 of 24 ready results could not be read. Their driver had ample room.

## Cause

Another machine's copy made a result ready if the owner's link was late. A node that rejoined after its verdict kept no copy, not even the last.

## Fix

A result waits for its owner while that is within its share of room. Beyond that share, both copies outlast the verdicts on their nodes. [The design](../copies-on-two-machines.md) has the cost.

## Test

`fault_of_two_machines` in `tests/rebuilds/test_ready_results.py`, and `pause_of_both_their_machines` in `tests/rebuilds/test_kept_results_on_machines.py`. The second lost 49 of 200 results before the fix.
