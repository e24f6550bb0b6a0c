# K11: a partition that had healed was taken for an overload

It cost time only. It was there at d808c23.

## How it showed

`check.py --theme partitions --seed 27021` broke D4. A task was sent to a node that was cut off 2 s after another partition had healed. It waited for 10.7 s beside an idle node.

## Cause

The members that come back from a partition were silent and turn out to be alive, which is how the head defines an overload (`cluster/overload.rs`). It told its members so, and
a submitter then suspects a peer only after 20 s. So the task stayed on the silent node until a late verdict. The simulator excused that as `TaskAwaitsCalm`.

## Fix

The head tells its members of an overload only once as many machines have been late again, in silences that began during it (`cluster/attendance.rs`). One cut cannot cause that.
Nodes already had such a rule for what they see themselves.

The head still withholds its verdicts from the first sign, because a wrong verdict loses values and a wrong suspicion only repeats work. So a node that dies just after
a partition has healed is suspected on time, and declared dead up to 6 s late.

`TaskAwaitsCalm` is narrowed. It needs trouble of the submitter's own, or lateness that recurs. One cut or pause of other nodes is no longer a cause, nor is a head in a minority.

## Tests

`partition_has_just_healed` in `tests/bugs/test_checked.py`, and the simulator's `dies_just_after_a_partition_has_healed`. Both fail without the fix.
`told_of_an_overload_only_when` in `cluster/attendance.rs` shows that a real overload is still reported. With the fix, `check.py --theme partitions` breaks no promise on seeds 27021 and 27022.

## Cost

Members hear of a real overload at least 1.5 s later, and may run some work again meanwhile. That is reasoned, and was not measured on a large fleet.
