# R55: Dask's `sample` and `empty` fail when a node dies

Found by a tester, in the review of e9aff426.

## How it showed

Dask's `sample` and `empty` fail when a node dies. A task that exits runs four times.

## Cause

Files and lines are those of e9aff426.

- [connectors 8](../finds/connectors.md#8-dasks-own-operations-after-a-fault) has the cases and their causes.
- [connectors 9](../finds/connectors.md#9-smaller) has the cases and their causes.
- [lineage 8](../finds/lineage.md#8-smaller-ones-each-lost-data-each-with-a-test-and-a-control-3-of-3-runs) has the cases and their causes.

## Fix

A node that uses `dask.bag.random` is given a seed when it is submitted, so a rebuild draws the same sample. In a graph's nodes, `numpy.empty_like` gives zeros.
`SystemExit` comes back as it does from an Executor's call.

## Tests

`sample_of_a_bag` and `dask_task_that_exits` in `tests/bugs/test_connectors.py`, and `filled_in_outlives_a_node` in `test_lineage.py`.

## Cost

An initializer's `random.seed` no longer decides a sample.
