# squeeze-5: a pre-empted actor is killed in its clean-up

## How it showed

A tester of scarce memory, slow links and priorities found it. An actor lost its last handle while a higher priority had its CPU. Its `__ray_shutdown__` needed 0.5 s of CPU, and was killed after 6 s with nothing saved.

## Cause

The 6 s are time on the wall, and the worker stayed in the idle class, with about 1% of a CPU.

## Fix

A worker that is exiting is not pre-empted (`runner/preemption.rs`). That covers a retiring actor, an idle worker that has been asked to exit, and exit work at a job's end, so it covers all the fixed times of `_worker/exit_work.py`. Stopping the clock instead would have broken the promise to reclaim an actor within 30 s.

A node that cannot take a worker out of the idle class, and has no delegated control group, still has the bug.

## Tests

`test_a_preempted_actor_finishes_its_clean_up`. `test_it_finishes_on_a_node_that_cannot_undo_preemption` is expected to fail.

## Cost

The higher priority shares a CPU with that worker until it has exited. That is at most 6 s for an actor, and 90 s for exit work at a job's end.
