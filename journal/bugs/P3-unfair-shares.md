# P3: a job of short or wide tasks got far less than its share

## How it showed

On one node of 8 CPUs, two equal jobs. Beside tasks of 5 s, tasks of 0.1 s got 1 CPU. Beside 1-CPU tasks of 2 s, tasks that
take the whole node got 0.2 CPUs.

## Cause

A node serves the job that has had least, but only among what is queued there. Four things emptied the poorer job's queue,
or made the node forget its wait:

1. The head took away its allocation as the other job's tasks came to count as long. So it had nothing queued when they
   ended, and they were replaced before the head heard of it.
2. The node's weights followed that allocation, so a job was favoured for being over its share.
3. One wide task filled a window, and short tasks that began together ended together. In the round trip before the next came,
   the other job took the CPUs for seconds.
4. A job whose queue was empty for that round trip lost its credit.

## Fix

- A job that long tasks keep from its share *awaits* their CPUs, on nodes that it has or had (`to_await` in
  `policy/allocator/partition/mod.rs`). That counts in its allocation and in the node's weights.
- A window has room for a second wide task (`policy/seat.rs`).
- A job keeps the credit that it earned by waiting, up to 20 CPU seconds. While it is owed time, a CPU that it frees is kept
  for it for 10 ms (`runner/queue.rs`).

Mean CPUs over 30 s, measured once each. Tasks are given as seconds × CPUs, in the order in which their jobs started.

| Nodes | Jobs | CPUs |
|---|---|---|
| 1 of 8 | 5 × 1, 0.1 × 1 | 3.99, 3.96 |
| 1 of 8 | 0.1 × 1, 5 × 1 | 3.69, 4.27 |
| 2 of 4 | 5 × 1, 0.1 × 1 | 4.00, 3.98 |
| 1 of 9 | 5 × 1, 0.1 × 1, 0.5 × 1 | 3.06, 2.94, 2.98 |
| 1 of 8 | 2 × 1, 0.1 × 8 | 3.40, 3.54 |
| 1 of 8 | 0.1 × 8, 2 × 1 | 3.50, 3.13 |
| 1 of 8 | 2 × 8, 0.1 × 1 | 3.70, 3.29 |
| 1 of 8 | 2 × 1, 0.2 × 4 | 3.97, 3.98 |
| 3 of 4 | 3 × 1, 0.1 × 4 | 6.29, 5.54 |

## Tests

`job_of_wide_tasks` and `job_of_short_tasks` in `tests/bugs`, unchanged but for their marks. `keeps_its_place_there` in the
partition's tests, and `keeps_its_cpu_and_its_credit` in the queue's.

## Cost

- Where tasks that take a whole node alternate with narrow ones, about an eighth of the CPU time is idle, as the table shows.
- Reasoned: on a shared node a freed CPU may idle for 10 ms, or for as long as the job that is owed time keeps ending tasks. A submitter that is further away than that gains nothing from it.
- Reasoned: a job may have tasks queued behind another's long ones. They are recalled when a CPU is free elsewhere.

## Review

Somebody else read the changes to the node's queue, and found nothing. No new program was run.
