# K96: a task waits for long on a node of which its job has a sliver (open)

It is fixed, but for [jobs with long tasks](#what-is-left). It only costs time.

## How it showed

`audit_jobs.py --theme=sickness --seed=27310` found one task with a large input that took 48 s, while its job ran 60 tasks a second. No value was wrong.

## Cause

This was seen in the simulator. That the audit's task met the same is inferred.

- The head's allocator can leave a job 1/10,000 of a CPU on a node.
- The submitter rounds its share up to a whole CPU, so it queues tasks there.
- The node divides its time by the shares. It was told weights of 1 and 19,999, so those tasks got no turn while the other job had work.

With four busy jobs on six nodes and no fault, reads timed out after 10 s in 3 of 170 runs.

## Two attempts that were undone

In `weights_on` (`policy/allocator/partition/mod.rs`), a job's weight on a node was at least that of an eighth of a CPU. Then none of 215 such runs failed, and the simulator's cases and 4,000 seeds passed.
But in a crowd many jobs rightly have less than that, and the floor makes them equal. Three tests of fair shares in `crates/sim/tests/fleet/shares.rs` failed.

The second floor was a sixteenth of the node's largest grant. The same three tests failed: in two, a job had 1.26 and 1.32 times its share, where 1.2 is allowed.
Unfair shares in every crowd are worse than a rare wait.

A third floor, of 1/128 of the largest grant, was too low: reads still timed out in all three runs.

## Fix

The allocator leaves no slivers. At the end of each rebalancing, a job that wants more than its share gives up each grant that is under a sixteenth of a CPU,
and under an eighth of the most room that it has on any node (`give_up_slivers`). So it takes back the tasks that it queued there, as from any node that it loses. The weights are as they were.

In a crowd, where all of a job's grants are small, it keeps them. What long tasks occupy is never given up and does not count as room, so a job keeps somewhere to start tasks beside them.

## What is left

A job whose long tasks take its whole share keeps a sliver as its only room. With two tasks of 30 s on two nodes, beside a busy job, the other node was told weights of 1 and 19,999.
One short task still ran at once, but two were not done after 15 s. That is the same without the fix. The allocator can also leave a sliver that is only awaited, or that a tiny long task occupies. No wait was traced to those.

Only the three floors were built for this. A fix is left to try: to give such a job all of `BESIDE_LONG_TASKS`, at the cost of the others' shares.

## Tests

- `no_task_of_four_busy_jobs_starves_on_a_sliver_of_a_node` in `crates/sim/tests/cases/locality.rs` has the three runs. Without the fix, 4, 2 and 1 reads time out.
- `a_busy_job_gives_up_a_sliver_unless_it_has_nowhere_else_to_start_tasks` in `policy/allocator/partition/tests.rs`.

`a_job_that_is_left_a_sliver_of_a_node_still_gets_turns_there`, in the same file, sets those weights by hand, and is expected to panic.
So is `short_tasks_do_not_wait_on_a_sliver_beside_their_jobs_long_tasks` in `cases/remainders.rs`, which reaches them in a whole run.

The audit's run [passed after the fix](../checks.md#the-check-at-284792d2). Its slowest task with a large input took 27 s, where the limit is 30.

## Cost

Each rebalancing reads the grants of every busy job twice more. That was not timed. A job may be short of its target by the slivers that it gave up. No message changed.

## Review

Kept. Somebody who did not write it ran random scripts with no faults, with and without it. None hung or broke a rule of the oracle. These are the runs in which a read timed out, of the same scripts:

| Jobs | Limit | Runs | Without | With |
|---|---|---|---|---|
| 3 to 6, all busy | 10 s | 66 | 6 | 0 |
| Half with tasks of 0.01 CPU | 10 s | 80 | 9 | 0 |
| 20 to 69, on 2 to 6 CPUs | 20 s | 105 | 0 | 0 |
| Two with tasks of 8 to 16 s | 20 s | 105 | 10 | 13 |

The waits of the last row were not traced. Four runs had one only with the fix, and one only without it. Seeds 300,000 to 303,999 passed.

The allocator alone was put through 500,000 random rebalancings. No job without long tasks was left with no grant, or with under 0.8 of its target.
But with long tasks it does not always settle: a fifth further rebalancing still marked grants as changed, which it never did without the fix. That was so in under 0.02% of states with a few jobs, and in 13% of those of a crowd with tiny tasks.
The likely cause is a sliver that is taken and given up in one rebalancing. The head rebalances only when an input has changed, so that costs some advice, and cannot loop.
