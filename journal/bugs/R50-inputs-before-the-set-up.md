# R50: a Dask task's input was loaded before its worker was set up

Found by a tester, in the review of e9aff426.

## How it showed

With no fault, equal calls in one graph returned both `(5, 0.25, 0.33333)` and the defaults `(1, 0.0, 0.333...)`. It took an input of the job's own class.

## Cause

The graph's environment, directory, settings, changes to modules and initializer were applied in the task's body. Its inputs were ordinary arguments, which the
runtime loads before that. So a new worker whose first task had such an input imported the module with the defaults, and kept it.

## Fix

In every call of a pool, a handle among the arguments arrives as a function that loads its value (`Program::deferred_from`, set once in `_pool.Call.submit`).
The task calls that after `_pool.prepare`. The call itself and the script's state already travelled so, which is why the Executor and joblib were right.

The inputs are still the task's inputs: it waits for them, goes to them, and reads them in place.

## Tests

- `test_a_dask_task_has_the_scripts_settings_whatever_the_class_of_its_input` in `tests/bugs/test_connectors.py`.
- `test_an_input_is_loaded_only_after_the_initializer_has_run` in `tests/test_dask.py`.

## Cost

A function's encoding has one more field, so the protocol's number has changed.

## Review

Somebody who did not write it compared 52 graphs with the script's classes, functions and initializers on both builds. Four answers differ, and each new one is that of one process.

That test of Dask used to fail if it was the first in its process. The cause was [another bug](R193-threads-and-a-graphs-initializer.md), which is open and has its own case. The test now names its module by `__import__`, and its assertion is unchanged.
Somebody else found it as strict: it fails at e9aff426, and passes with the fix.
