# strain-7: a store that is full for a few seconds ends a kept generator

## How it showed

A tester of limits found it. A generator that cannot repeat its items finds no room for one item for a few seconds. It is started again, and its stream ends with `NondeterministicTaskError`. That error names a failure, and does not mention the store.

## Cause

`Generating::send_all` returns `NoRoom` after the store's 3 s, and the owner runs the task again as it would any other. It does not wait, as an actor's generator does.

## Fix

None has been built yet.

## Test

`kept_generator_outlasts_a_full_store` in `tests/store/test_work_beside_a_full_store.py`.
