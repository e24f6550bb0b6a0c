# K96: a task waits for long on a node of which its job has a sliver

**Fixed.** It only cost time.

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

## Tests

- `no_task_of_four_busy_jobs_starves_on_a_sliver_of_a_node` in `crates/sim/tests/cases/locality.rs` has the three runs. Without the fix, 4, 2 and 1 reads time out.
- `a_busy_job_gives_up_a_sliver_unless_it_has_nowhere_else_to_start_tasks` in `policy/allocator/partition/tests.rs`.

`a_job_that_is_left_a_sliver_of_a_node_still_gets_turns_there`, in the same file, asks for the floor that was undone. It sets a sliver by hand and does not rebalance, so it does not reach the fix, and still panics.

The audit's run was not repeated.

## Cost

Each rebalancing reads the grants of every busy job twice more. That was not timed. A job may be short of its target by the slivers that it gave up. No message changed.
