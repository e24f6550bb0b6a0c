# R59: a drain kills a pool's workers before their threads and finalizers end (open)

Found by a tester, in the review of e9aff426.

## How it showed

A drain kills a pool's workers before their threads and finalizers end. 10 of 20 rows are missing.

## Cause

Files and lines are those of e9aff426.

- [operating 2](../finds/operating.md#2-a-drain-kills-an-executors-workers-without-their-threads-and-finalizers-and-the-writes-are-lost-silently): crates/core/src/node/mod.rs:439-442. `is_drained` looks at copies, farewells and owned results, and not at workers. crates/node/src/shell.rs:174 then kills them, so `_pool.finish()` never runs.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 4 cases of R59 in `tests/bugs/open.txt`, from `test_operating.py`. `pytest --runxfail tests/bugs -k "threads_and_finalizers"` runs those and their controls.
