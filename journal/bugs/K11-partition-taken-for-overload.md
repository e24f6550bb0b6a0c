# K11: a partition that had healed was taken for an overload

It cost time only. It was there at d808c23.

## How it showed

`check.py --theme partitions --seed 27021` broke D4. A task was sent to a node that was cut off 2 s after another partition had healed. It waited for 10.7 s beside an idle node.

## Cause

The members that come back from a partition were silent and turn out to be alive, which is how the head defines an overload (`cluster/overload.rs`). It told its members so, and
a submitter then suspects a peer only after 20 s. So the task stayed on the silent node until a late verdict. The simulator excused that as `TaskAwaitsCalm`.

## Fix

The head tells its members of an overload only once as many machines have been late again, in silences that began during it or within 12 s of its end (`cluster/attendance.rs`). One cut cannot cause that.
Nodes already had such a rule for what they see themselves.

The head still withholds its verdicts from the first sign, because a wrong verdict loses values and a wrong suspicion only repeats work. So a node that dies just after
a partition has healed is suspected on time, and declared dead up to 6 s late.

`TaskAwaitsCalm` is narrowed. It needs trouble of the submitter's own, or lateness that recurs. One cut or pause of other nodes is no longer a cause, nor is a head in a minority.

## Tests

`partition_has_just_healed` in `tests/bugs/test_checked.py`, and the simulator's `dies_just_after_a_partition_has_healed`. Both fail without the fix.
`told_of_an_overload_only_when` in `cluster/attendance.rs` shows that a real overload is still reported. With the fix, `check.py --theme partitions` breaks no promise on seeds 27021 and 27022.

## Cost

Members hear of a real overload at least 1.5 s later, and may run some work again meanwhile. That was not measured on a large fleet. Stalls that recur cost the work of two, and not of one (see below).

## Review

By somebody who did not write the fix. In the simulator, 6 of 12 busy nodes stalled together again and again for a minute, under 240 tasks. These are the tasks that ran again, in the mean of four timings:

| Stalls | Before the fix | The first fix | Now |
|---|---|---|---|
| 2.5 s in every 4 s | 5 | 5 | 5 |
| 2.5 s in every 8 s | 5 | 32 | 9 |
| 2.5 s in every 12 s | 5 | 22 | 11 |
| 5 s in every 11 s | 7 | 47 | 16 |
| 2.5 s in every 16 s | 18 | 18 | 18 |

**The first fix caused a bug.** It forgot an overload as soon as that ended, so members were never told of stalls that came over 6 s apart, and each stall repeated work.
The head now remembers it for 12 s, as it does for its allowance (`cluster/quorum.rs`). `stalls_of_half_the_fleet` in `cases/verdicts.rs` shows it.

So two partitions of four or more machines within about 18 s count as a lasting overload, and a node that fails just after the second is still suspected late.
No live node was declared dead in any of these runs, since the rule for verdicts did not change.
