# squeeze-10: a pre-empted task fails because its thread is slow

## How it showed

A tester of scarce memory, slow links and priorities found it. A task left a thread with 3 s of work, and was pre-empted for over a minute. It failed for good with `StateError`.

## Cause

The minute for which a task waits for its threads was time on the wall.

## Fix

That wait leaves out the time for which the worker's threads were ready to run and had no CPU, as the kernel counts it (`_worker/own_time.py`). That holds for every way of pre-empting, and for a machine that is only busy. The CPU time that the threads have used [always counts](relay-13-busy-threads-stop-the-clock.md).

## Tests

`test_a_preempted_task_waits_for_its_thread`.

## Cost

A task that is waiting for its threads reads one small file for each thread every 20 ms. On a busy machine, a thread that never ends is reported later.
