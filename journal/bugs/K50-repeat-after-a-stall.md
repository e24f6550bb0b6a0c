# K50: a node that stalls for a few seconds has finished tasks run again (open)

**It is fixed for a stall of up to 3.5 s, and open for a longer one.** It costs time, and repeats a task's side effects. No value is wrong. docs/guarantees.md has it as a limit, but it breaks B10 of
[the list of promises](../../check/PROMISES.md), since nothing was lost.

## How it showed

`check.py --seed 27111` at a3c2594e broke B10 twice in `head`, 2 s before that theme's first fault. Two tasks of one driver had returned on n4, and began again 3.0 and 3.6 s later.
One ran again on n4 itself. The machine had 32 cores and a load of about 90, and four clusters were starting on it.

## Cause

The node stalled, and the driver took it for silent. A task there was reading a value every 0.2 s, which mostly took under 30 ms. Two of those reads in a row took 1.78 and 1.24 s.
In the last 0.2 s of the second, the driver started that task again on another node. The two repeats followed within 0.4 s. A driver suspects a node after 1.2 s,
and then passes over its copies and runs its work elsewhere. The logs do not record suspicion, so this is inferred from the times.

**Why the node stalled was not found.** Its workers were writing 56 MiB into its fresh store. Such reads took a second or more at the start of all four themes that began together,
and under 0.3 s at the start of the next eight, under a similar load. So the first use of memory may matter as well as the lack of CPU. The store commits memory with `MADV_COLLAPSE`, and later
samples caught its threads waiting in the kernel, but the node's own thread only once in about 8,000. The system of 69e2c57b had such a read of 1.24 s too, with no repeat.

## Fix

A result whose only copies are on suspects is rebuilt only once those have been silent for 3.5 s (`REBUILD_AFTER`), or at once if their connections have broken,
as after a crash. The stall that showed the bug lasted about 3 s. Attempts that the node has not reported as ended still start again after 1.2 s.

## Cost

After a silent death, rebuilds begin 2.3 s later.

## What is left

A stall of between 3.5 s and the verdict still has finished tasks run again. Waiting for 6 s, as long as a verdict takes, was built first. 4,000 seeds of the simulator
passed with it, but two of its cases missed their limits for recovery: `tasks_do_not_wait_for_a_node_that_has_failed_or_is_slow` took 9.1 s where it allows 7 s, and
`does_not_take_its_only_nodes_death_for_a_cut` 14.0 s where it allows 13 s. Until a stalled node answers, it looks like a dead one, so those limits and B10 cannot both be kept.

It has not been tried whether a node stalls less without `MADV_COLLAPSE`.

## A second fix that was not kept

[A patch](../patches/K50-no-write-before-a-verdict.patch) makes such a rebuild a hedge, which may not write, until the verdict or 10 s of silence. A task that must write waits instead. With it the test's stall of 5 s passed, and so did the simulator's limits for recovery.

But a rebuild whose child writes then never ended. In the first version the child stayed confined for ever, since a hedge has no rival whose end would free it. In the second, which is the patch, a hedge is killed when it submits.
That program still timed out, and one of 1,000 seeds ran attempts without end. The kill probably does not reach the owner as `Unconfinable`, so the hedge is never called off. Halting it with `Halt::Unconfinable` is left to try.

## How to avoid it

Leave a node's process some CPU. Make tasks safe to run twice.

## Tests

`stalls_under_a_read` in `tests/bugs/test_promises.py`. With a stall of 2.2 s it fails without the fix. With one of 5 s it is expected to fail.
It makes the stall with a pause, so it shows the repeat and not the stall's cause.

## Review

No promised time depends on when a rebuild begins. The simulator's cases and fleets kept their limits, and so did the fault scenarios with silent, paused and flapping nodes.
A silent owner's readers still had their error after 5.7 s. Nothing was changed.
