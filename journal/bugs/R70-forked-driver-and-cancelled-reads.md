# R70: a killed driver's store stays in memory if it had forked, and a cancel can pin a value (open)

Found by a tester, in the review of e9aff426.

## How it showed

A killed driver's store stays in memory if it had forked. A cancel inside `future()` pins a value.

## Cause

Files and lines are those of e9aff426.

- [holding 7](../finds/holding.md#7-a-killed-drivers-whole-store-stays-in-memory-if-it-had-forked-a-process-pool): the child inherits the arena's descriptor and mappings (store/src/arena.rs), and `_after_fork_in_child` releases nothing.
- [holding 10](../finds/holding.md#10-cancel-of-a-task-that-is-inside-future-can-pin-a-freed-value-for-as-long-as-the-worker-lives): an interrupt between `watch` and the thread's start lets the weakly held `_Resolver` die with its entry. The next resolver files the answer, and nobody ends its pins.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 2 cases of R70 in `tests/bugs/open.txt`, from `test_holding.py`. `pytest --runxfail tests/bugs -k "had_forked_a_pool or cancelled_tasks_that_were_reading"` runs those and their controls.
