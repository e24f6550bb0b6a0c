# K95: the audit reports a provisional error that the contract allows (open)

**Open.** It is a gap in the audit's judge. No wrong value was seen.

## How it showed

At b55e7803, `audit.py --crowd --seed=27302` and `audit.py --seed=27305` had three findings each: "P1: OwnerLostError without a cause".

## Cause

In both, driver d1 was cut off with no head. Other jobs read their own tasks, which were still pending and needed a value of d1's. Those reads got the provisional `OwnerLostError`.
C30 in [the promises](../../check/PROMISES.md) allows that, as does the simulator's `GaveUpWithoutHead`. But `may_give_up` in `acceptance/auditing/judge.py` covers only a direct read of the silent owner's value.

d1's inputs were read right afterwards. **The tasks were not read again after the cut**, so these records do not show that they ended right.

## Seen again with seed 31002

At e592424b, on a machine at a load of 60 to 100, `audit.py --seed 31002` had six such findings, and seed 31001 had none. A model read the record, and its verdict is model-labelled: **all six are this gap.**
In each, d1 read its own task, which needed a value of another driver's. That driver was cut off with no head, and d1 had submitted the task after the cut began. Each error named that value and its driver's node, and said that the loss was not confirmed.

| d1's tasks, by the ends of their ids | The value that they needed | Its driver was cut off | There was no head | The errors came | The value afterwards |
|---|---|---|---|---|---|
| `ae`, `b2`, `c5`, `104` | d0's `bd` | 5.6 to 20.0 s | 5.5 to 23.0 s | 17.3 to 17.4 s | It was not read directly. A new task of d0's that needed it was right at 26.8 s. |
| `a8` | d0's `d7` | 5.6 to 20.0 s | 5.5 to 23.0 s | 17.4 s | d0 read it right at 21.1 s, and so did a worker of d0's at 26.7 s. |
| `837d` | d2's `3c2` | 54.4 to 68.8 s | 54.3 to 71.8 s | 62.6 s | d2 read it right at 74.6 s. |

Each error came during the cut, and over 8 s after it began, so the load is not needed to explain any of them.
**None of the six tasks was read again**, and d1's job did not read those values after the cuts. So this record too does not show that the tasks ended right.

## What is left

The judge was not changed, and no fix was tried. One as strict would have the audit read each such task again after the cut, and excuse the error only if it was provisional and that read is right.

## Tests

None is marked as expected to fail. The two commands above showed it, and it depends on timing.
