# R70: a killed driver's store stays in memory if it had forked, and a cancel can pin a value

Found by a tester, in the review of e9aff426.

## How it showed

A killed driver's store stays in memory if it had forked. A cancel inside `future()` pins a value.

## Cause

Files and lines are those of e9aff426.

- [holding 7](../finds/holding.md#7-a-killed-drivers-whole-store-stays-in-memory-if-it-had-forked-a-process-pool): the child inherits the arena's descriptor and mappings (store/src/arena.rs), and `_after_fork_in_child` releases nothing.
- [holding 10](../finds/holding.md#10-cancel-of-a-task-that-is-inside-future-can-pin-a-freed-value-for-as-long-as-the-worker-lives): an interrupt between `watch` and the thread's start lets the weakly held `_Resolver` die with its entry. The next resolver files the answer, and nobody ends its pins.

## Fix

A child that Python forks, and that has inherited no view, replaces the store's mappings and descriptors with ones that lead nowhere
(`Arena::leave_unless_viewed`). A child that has a view still keeps the whole store of a killed driver, until it exits.

If `future()` is interrupted, it expires its request and starts the resolver's thread, which collects the answer and ends its pins.

The tester's case then showed a second cause: about one cancel in 2,000 was lost, so its task ran on and held the value. Python discards an interrupt
that is raised in a finalizer, and the worker now raises it again. And one inside `Thread.start` can turn into a `RuntimeError`, which the resolver took for a lack of threads.

## Tests

`test_a_task_is_cancelled_though_its_interrupt_comes_at_a_bad_moment`,
`pytest tests/bugs -k "had_forked_a_pool or cancelled_tasks_that_were_reading or forked_child_keeps_the_store"`, and the row
"an interrupted future" in `tests/bugs/test_letting_go.py`.

## Review

Forked children read views of arrays and frames, used dead handles, started clusters of their own and exited normally, as before the fix. The tests passed in every one of several runs on a busy machine.
