# R121: a task never ends if its worker waits for a hung disk in the kernel

A hang. Found by a tester, in the review of fb957a63.

## How it showed

One node's file system was frozen with `fsfreeze`, beside sound and idle nodes. A new worker there waited in the kernel as it wrote the job's module to the node's folder.
After 20 s the driver was warned that the task "has been stopped, and starts again on another node". It never did: 58 of 60 tasks had finished after 100 s. The tasks themselves wrote nothing.

A task with `timeout=2` that wrote to a frozen file system raised no `TaskTimeoutError` until the thaw, 40 s later.
The older tests of hung disks sleep in a preloaded library, where a signal still ends the worker.

## Cause

An attempt whose worker is killed (`runner/hangs.rs:94`, `runner/time_limits.rs:40`) ends only in `on_exited` (`runner/lives.rs:87`). `SIGKILL` does not end a process
that is in uninterruptible sleep, and nothing bounds that wait. The worker keeps its CPU too. By reading, `on_memory_low` (`lives.rs:175`) also kills nobody while such a worker is left.

## Fix

A worker that has not exited 5 s after `SIGKILL` is written off (`Event::Unkillable`): its attempts end as its doom says, and its resources are free. Its holds and pins last until it exits,
since its system call may still use that memory. The simulator has no such workers.

The cost: that one system call can complete after another attempt has begun. If it empties a file on a file system that both share, it is as in [W70](W70-running-attempt-behind-a-cut.md).
A node that stops still waits for such a worker.

## Tests

`test_tasks_finish_elsewhere_when_their_workers_are_stuck_on_their_nodes_disk` and `test_a_time_limit_ends_a_task_that_is_stuck_on_a_disk`, in `tests/bugs/test_core_under_faults.py`.
