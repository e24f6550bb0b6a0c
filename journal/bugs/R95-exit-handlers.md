# R95: exit handlers ran before an Executor's calls had finished

Found by a tester of the clients, at e9aff426.

## How it showed

A handler of `atexit` that merges the calls' files found 0 of 8. With the standard pool it finds 8.

## Cause

The calls were finished by a handler of `atexit` too, and those that are registered later run earlier.

## Fix

The calls are finished before any handler. [R52](R52-calls-at-exit.md) has the mechanism and its cost.

## Tests

`test_a_pools_calls_finish_before_the_programs_exit_handlers_run` in `tests/bugs/test_calls_and_pools.py`.

## Review

See [R52](R52-calls-at-exit.md#review).
