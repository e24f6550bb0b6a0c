# callers-4: a joblib call's methods read the globals of another call (open)

A tester of the clients and connectors found it at e24b8baa. Its model-labelled kind is "wrong answer".

## How it showed

Each call sets the script's `RATE` to its own scenario, and then calls a method that reads it. Sixteen calls gave 0, 0, 2, 2 and so on for 0, 1, 2, 3, with no error. It is right with a small array, with `batch_size=1`, and under loky.

`docs/state.md` says that the methods in a call's arguments share the task's globals (P27 and P151).

## Cause

`_Batches._pack` in `_connectors/joblib_backend.py` pickles each call `Apart`, so each has its own dict of globals. The class is filled once for the task, and its methods stay bound to the first call's dict. This comes from reading the code.

## Proposed fix

Load each call of such a batch as if it were a new task, so that it sets the class's methods, or send those calls as separate tasks.

Until then, use `batch_size=1`, or define the class in a module.

## Test

The test is `test_each_call_in_a_batch_of_joblib_shares_its_globals_with_methods` in `tests/connectors/test_methods_in_batches_and_graphs.py`.
