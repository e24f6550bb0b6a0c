# squeeze-9: a task is killed for the memory of another job's idle workers

## How it showed

A tester of scarce memory, slow links and priorities found it. Sixteen idle workers each kept a cache of 80 MB. A task that declared 700 MB and used 600 was killed four times, and raised `OutOfMemoryError`.

## Cause

The node killed the largest worker, and never retired idle ones for memory.

## Fix

[One rule](../who-dies-for-memory.md) now says who makes room. Idle workers are asked to exit first, and what a task has declared does not count against it.

## Tests

`test_a_task_gets_the_memory_that_it_has_declared_beside_idle_workers`.

## Cost

Those jobs' next tasks start new workers. Nobody is killed for up to 0.5 s while idle workers exit, in which the kernel may kill a worker that grows fast.
