# callers-11: a per-worker object is evicted while one that was built from it stays

A tester of the clients and connectors found it at e24b8baa. Its model-labelled kind is "wrong answer".

## How it showed

A per-worker table has a per-worker curve as its key, and a task is given both. The lookup gave 7. After tasks with 20 other objects it gave 0, with no error, since the worker had built a second curve.

`_per_worker/cache.py` says that a result must not depend on what its worker has run before. The same call gave two values.

## Cause

`build_among` in `_per_worker/cache.py` marks an inner object as used only while the outer one is being built. `_make_room` later drops the inner one alone, though the outer one still holds it. This comes from reading the code.

## Proposed fix

Count an object's inner ones as used whenever it is, and drop the outer ones with an inner one.

Until then, reach the inner object through the outer one.

## Test

The test is `test_a_task_gets_the_same_inner_object_that_the_outer_one_was_built_from` in `tests/batches/test_what_a_builder_leaves.py`.
