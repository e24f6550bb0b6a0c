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

A runner says by how much the copies that it could only spill exceed half of its store (`Load::crowding`). Among nodes with a free CPU, the most crowded come last.
A job that is submitting borrows idle nodes, until it has two with room for each crowded one. The test is unchanged.

The first version only said whether a store was half full, and borrowed one node when all the job's were. The test then failed again, with 1.3 MiB, since a crowded node is used whenever the others are busy.
With a driver slowed by 110 to 220 µs a call, on cores that other clusters shared, that version spilled in 4 runs of 10. This one spilled in none of 16, though one store reached 18 of its 20 MiB.
Why roomy nodes are still passed over at times was not traced. Nobody else has attacked this version.

## Tests

`allocation::a_job_that_needs_one_cpu_does_not_spill_while_other_stores_are_empty`, in the simulator, and the storm.

## Cost

A field in `Load`, and so a new protocol number. A small job that holds much now starts workers on more nodes.

## Review

A pool's calls moved on too when their node's store was half full, with no fault and with CPUs free. `Executor(1)` then raised `BrokenProcessPool` if its state could not be pickled.
The fix to [R51](R51-pool-of-one-that-moves.md) keeps such a pool on its worker (`pool_of_one_keeps_its_worker` in `tests/bugs/test_pinned_programs_and_classes.py`).
A larger pool still moves, and runs its initializer again there.
