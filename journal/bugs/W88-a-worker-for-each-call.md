# W88: a log that the driver and its tasks add to took a worker for each call (open)

## How it showed

40 calls started 40 workers, if the loop and the task both appended to a module's list of timings. At d808c23 they used 2.

## Cause

Each new value of a variable needs new workers ([W17](W17-changes-to-modules.md)).

## Fix

A global that the tasks' code only appends or adds to does not travel, since no result can depend on it.

A cache that both fill, and a counter inside an object that the loop advances, still cost a worker for each call. Leaving
them behind would give wrong answers to programs that look the same, such as one that numbers names as it meets them. The
driver warns at the 100th value.

## Tests

`test_logs_that_the_driver_and_its_tasks_only_add_to_need_no_new_workers`.

What is left is shown by `test_the_remainder_of_a_bug_is_gone[W88]`, which is expected to fail:
the loop and its tasks fill one cache.

## Cost

With such a cache in a module that imports SciPy, 40 calls take 11 s, and took 1.5 s at d808c23. And with 160 MB and a dict
of 500,000 entries in reach, each new `remote(f)` takes about 70 ms to compare them, and took 6 ms in all.

## Review

An independent attack tried other classes' `append`, and `eval`: see [W103](W103-names-in-queries.md). Two more were as at d808c23: a task's `+=` on
a key that the driver added raised `KeyError`, and a log that was read only through another object was not that object's list. For those, see
[W109](W109-logs-that-tasks-depend-on.md).

## A later attempt

We left a dict to the worker if one function both searches and fills it and the script does not assign in it, and undid that. The test of the remainder passed. But two programs that are right today gave
other numbers, with no error. One keeps a draw for each name. In the other, the driver fills the cache with base prices and then changes the rate. A slow start is the lesser harm.
