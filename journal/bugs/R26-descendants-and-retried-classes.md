# R26: `cancel` misses descendants, and `retry_exceptions` misses a class (open)

Found by a tester, in the review of e9aff426.

## How it showed

`cancel` misses descendants. `retry_exceptions` misses a class that mentions a handle.

## Cause

Files and lines are those of e9aff426.

- [attempts 8](../finds/attempts.md#8-cancel-misses-descendants): `worker.children` lasts only as long as the attempt (runner/lives.rs `on_done`, halting.rs).
- [attempts 9](../finds/attempts.md#9-retry_exceptionscls-is-silently-ignored-if-a-method-of-the-scripts-class-mentions-a-handle): crates/python/src/worker/function.rs:144 loads the classes with no handles, and takes the failure for no match.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 3 cases of R26 in `tests/bugs/open.txt`, from `test_attempts.py`. `pytest --runxfail tests/bugs -k "descend_from_the_cancelled_one or covers_the_class_that_it_names"` runs those and their controls.
