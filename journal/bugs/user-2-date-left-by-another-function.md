# user-2: a function priced at the QuantLib date that another had left

## How it showed

A tester who ran a nightly risk job found it. Both had one decorator, or ran in one `Parallel` or one Dask graph.

## Cause

A function was known by its outermost code, and pools made no check.

## Fix

`callees.key_of` covers all the code that a callable wraps. Each call of a pool carries that key, and its worker makes the same check as for a task. A batch of joblib is split where its function changes.
An initializer's settings are the worker's own, and an Executor's only worker keeps what its calls set. Setting the date back was rejected, since that would undo a set-up which runs once.

## Tests

`does_not_price_at_the_date_that_another`.

## Cost

A pool whose functions alternate, and leave the date changed, starts a worker at each turn.
