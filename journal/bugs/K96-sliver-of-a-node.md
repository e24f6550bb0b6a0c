# K96: a task waits for long on a node of which its job has a sliver (open)

**Open.** It only costs time. A fix is left to try.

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

## What is left to try

A far lower floor, or an allocator that leaves no slivers. Neither was tried.

## Tests

`a_job_that_is_left_a_sliver_of_a_node_still_gets_turns_there` in `policy/allocator/partition/tests.rs` is expected to panic. It sets the sliver by hand, and checks the weights.
