# callers-6: a second function misses what a builder has set in the script

A tester of the clients and connectors found it at e24b8baa. Its model-labelled kind is "wrong answer".

## How it showed

A per-worker builder puts a rate in the script's `CURVES`, or in an attribute of its class. The first function that was given the object read 5. A second function in the same worker read 0, with no error.

The answer depends on whether the task found the object built. `docs/per-worker.md` refuses a builder that changes a library's settings for that very reason (P145).

## Cause

`_build` in `_per_worker/cache.py` compares only library options after the build. The builder has written to the first function's copy of the globals and classes. The second function has a fresh copy with the same key, so it gets the cached object without the change. This comes from reading the code.

## Proposed fix

Compute the key again after the build. If it differs, keep the object only for that loaded function.

Until then, keep all that the builder makes inside the object.

## Test

The test is `test_a_second_function_sees_what_the_builder_has_set` in `tests/batches/test_what_a_builder_leaves.py`.
