# R106: one store spills while the others are empty

Found by CI, where `test_a_storm_of_readers_runs_each_lost_call_once_and_spills_nothing` spilled 4.5 MiB.

## How it showed

The storm begins with 57,000 results of 1 KiB, on seven nodes with stores of 20 MiB. One node took up to 54 MiB of them. Outside pytest, on a machine
with idle cores, 16 runs of 16 spilled. Beside the other tests it seldom did, since the workers were slower there.

## Cause

A job is given only as many nodes as it keeps busy, and always prefers the same few. Nothing looked at their stores.
The storm had been spread because its driver submitted faster than one node could run. [Comparing a function's pickle at each call](R3-what-a-pickle-would-contain.md)
took that call from 15 to 52 µs, and one node then kept up. Any job of few, quick tasks with large results had the same fault before.

## Fix

A runner says when half of its store is taken by copies that it could only spill (`Load::is_filling`). Among nodes with a free CPU, those come last.
A job that is submitting, and whose nodes are all filling, borrows an idle one that is not. The test is unchanged, and 6 runs of 6 spilled nothing.

## Tests

`allocation::a_job_that_needs_one_cpu_does_not_spill_while_other_stores_are_empty`, in the simulator, and the storm.

## Cost

A field in `Load`, and so a new protocol number. A small job that holds much now starts workers on more nodes.

## Review

A pool's calls moved on too when their node's store was half full, with no fault and with CPUs free. `Executor(1)` then raised `BrokenProcessPool` if its state could not be pickled.
The fix to [R51](R51-pool-of-one-that-moves.md) keeps such a pool on its worker (`pool_of_one_keeps_its_worker` in `tests/bugs/test_pinned_programs_and_classes.py`).
A larger pool still moves, and runs its initializer again there.
