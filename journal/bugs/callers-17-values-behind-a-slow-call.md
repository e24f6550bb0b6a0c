# callers-17: `Executor.map` holds finished values back behind a slow call (open)

A tester of the clients and connectors found it at e24b8baa. Its model-labelled kind is "other promise".

## How it showed

Of 600 quick calls, call 500 takes 6 s. With `timeout=4`, the map gave only 73 values before its `TimeoutError`, though 500 had finished. If the slow call waits for something that the reader does after the earlier values, neither goes on.

`tenure.Executor` stands in for `ProcessPoolExecutor` (P148), whose map yields each value once that call and the earlier ones have ended.

## Cause

`_run_calls` in `_connectors/executor_map.py` returns a group's values together, and looks at the time only between calls. This comes from reading the code.

## Proposed fix

Hand a group's finished values over while a call overruns. At the least, do not group the calls of a map that has a `timeout`.

Until then, give `map` a generator, or use `submit`.

## Test

The test is `test_an_executors_map_yields_the_values_before_a_slow_call` in `tests/batches/test_items_against_single_calls.py`.
