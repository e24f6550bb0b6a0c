# R26: `cancel` misses descendants, and `retry_exceptions` misses a class

Found by a tester, in the review of e9aff426.

## How it showed

`cancel` misses descendants. `retry_exceptions` misses a class that mentions a handle.

## Cause

Files and lines are those of e9aff426.

- [attempts 8](../finds/attempts.md#8-cancel-misses-descendants): `worker.children` lasts only as long as the attempt (runner/lives.rs `on_done`, halting.rs).
- [attempts 9](../finds/attempts.md#9-retry_exceptionscls-is-silently-ignored-if-a-method-of-the-scripts-class-mentions-a-handle): crates/python/src/worker/function.rs:144 loads the classes with no handles, and takes the failure for no match.

## Fix

A recursive `cancel` follows the [branches](R23-children-of-a-late-attempt.md#fix) of earlier tries and of finished children. A branch ends with its node, and so does the
owner of the tasks on it. Tasks further down that other nodes own are then not reached.

The handles that the classes of `retry_exceptions` mention are carried by the call, as the function's own are. If a worker cannot load the classes, it prints why.

## Tests

`descend_from_the_cancelled_one` and `covers_the_class_that_it_names` in `tests/bugs/test_attempts.py`.

## Cost

A function's encoding has one more field. See R23 for the messages.
