# callers-1: a part is lost if one item raises once in its rebuild (open)

A tester of the clients and connectors found it at e24b8baa. Its model-labelled kind is "lost data".

## How it showed

A following batch had read four items, and their node died. One item raised `OSError` once in the rebuild, as on a stale mount. Two reads in a row then raised `NondeterministicTaskError`, so the whole part was lost. With `chunksize=1` the rebuild is tried again, and all four values are right.

Promise 1 exempts only a rebuild that has "crashed or raised on every one of its tries".

## Cause

`_Run._run` in `_batches/running.py` turns the exception into a `Failure` among the part's values. The owner sees a rebuild that has returned another value, and not one that has raised. This comes from reading the code.

## Proposed fix

Tell the owner that an attempt's value has failures. If its digest then differs, count it as a try that has raised.

Until then, use `chunksize=1`.

## Test

The test is `test_a_rebuild_is_tried_again_if_an_item_raises_once` in `tests/batches/test_items_that_raise_after_a_fault.py`.
