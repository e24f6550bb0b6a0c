# tape-4: one item's crashed child fails all the items of its part

A tester of the clients and connectors found it at 1acf5991. Its kind is: false error.

## How it showed

An item of `f.map` calls a task whose worker crashes at every try, and passes on the error. Or it catches that error, and a later item of the same part raises an error of its own.

All eight items of the part have that one item's error, though seven had or would have had values. `values(return_exceptions=True)` yields the error for each, so which items fail depends on the size of the parts.

It breaks M2 and M1. The manual excepts only an item that kills its own worker or raises `StateError`.

## Cause

`_Run._note_failure` in `_batches/running.py` raises any item's error for the whole task once `is_disrupted()` is true. A child's final `WorkerCrashedError` sets that, as well as the errors that may pass.

## Fix

None yet.

## Test

`test_an_item_whose_child_fails_spares_the_others` and `test_an_item_that_handles_its_childs_failure_spares_the_others` in `tests/batches/test_items_beside_errors.py`. The control, which passes, has a child that raises.
