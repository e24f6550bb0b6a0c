# K11: a partition that has healed is taken for an overload (open)

**Open.** It costs time only. It was there at d808c23.

## How it showed

`check.py --theme partitions --seed 27021` broke D4. A task was sent to a node that was cut off 2 s after another partition had healed. It waited for 10.7 s beside an idle node.

## Cause

The members that come back from a partition were silent and turn out to be alive, which is how the head defines an overload (`cluster/overload.rs`). For the next 6 s it gives
no verdict, and a submitter suspects a peer only after 20 s. So the task stays on the silent node until a late verdict. The simulator excuses that as `TaskAwaitsCalm`.

No fix has been tried.

## What a user sees, and how to avoid it

If a node fails within 6 s of the return of four or more machines, its tasks start again after about 11 s, where it normally takes under 2. No way to avoid it is known.

## Tests

`partition_has_just_healed` in `tests/bugs/test_checked.py`, which is expected to fail. It passes without the partition.
