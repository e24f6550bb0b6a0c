# K95: the audit reports a provisional error that the contract allows (open)

**Open.** It is a gap in the audit's judge. No wrong value was seen.

## How it showed

At b55e7803, `audit.py --crowd --seed=27302` and `audit.py --seed=27305` had three findings each: "P1: OwnerLostError without a cause".

## Cause

In both, driver d1 was cut off with no head. Other jobs read their own tasks, which were still pending and needed a value of d1's. Those reads got the provisional `OwnerLostError`.
C30 in [the promises](../../check/PROMISES.md) allows that, as does the simulator's `GaveUpWithoutHead`. But `may_give_up` in `acceptance/auditing/judge.py` covers only a direct read of the silent owner's value.

d1's inputs were read right afterwards. **The tasks were not read again after the cut**, so these records do not show that they ended right.

## What is left

The judge was not changed, and no fix was tried. One as strict would have the audit read each such task again after the cut, and excuse the error only if it was provisional and that read is right.

## Tests

None is marked as expected to fail. The two commands above showed it, and it depends on timing.
