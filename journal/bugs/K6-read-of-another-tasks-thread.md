# K6: a task's reader is shown the provisional error of an earlier task's thread (open)

**Open.**

## How it showed

`check.py --theme absences --seed 27014`. A driver's task needed nothing of any other job, and returned. Its `get` raised `OwnerLostError` for another
driver's result, and the task ran again. A thread that an earlier task had left in the same worker had read that result meanwhile. That breaks U1 and C30.

## Cause

`doubt`, in `runner/doubts.rs`, counts every read that begins while a task runs as that task's. The attempt is void, which is safe, since the thread may
be working for it. But it is also shelved, and its readers are shown the error, although on another worker the task would simply succeed.

## What a user sees, and how to avoid it

A provisional `OwnerLostError` from a task that has nothing to do with the silent owner. Read again, or leave no thread that reads handles after its task has ended.

## Tests

`read_of_an_earlier_tasks_thread` in `tests/bugs/test_checked.py`, which is expected to fail.
