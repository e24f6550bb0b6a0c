# callers-5: the methods of a Dask task's input miss that task's globals (open)

A tester of the clients and connectors found it at e24b8baa. Its model-labelled kind is "wrong answer".

## How it showed

One Dask task makes a `Trade`. The next sets `RATE` to 5 and calls the trade's method, which gave 0 with no error. Dask's synchronous scheduler gives 5, and the same two steps as plain tasks are right.

`docs/state.md` says that the methods in another task's result share an equal global, and that otherwise reading it raises once the task has changed its own.

## Cause

`_run` in `_connectors/dask_scheduler.py` loads the node and its inputs from separate pickles. `result_globals.TasksGlobals` follows only the task's own function, which here is `_run`, so it does not know the node's globals. This comes from reading the code.

## Proposed fix

Enter a `TasksGlobals` for the node's functions before the inputs are loaded.

Until then, pass the value as an argument, or define the class in a module.

## Test

The test is `test_the_methods_of_an_input_share_the_globals_of_dasks_task` in `tests/connectors/test_methods_in_batches_and_graphs.py`.
