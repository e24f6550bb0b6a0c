# R55: Dask's `sample` and `empty` fail when a node dies (open)

Found by a tester, in the review of e9aff426.

## How it showed

Dask's `sample` and `empty` fail when a node dies. A task that exits runs four times.

## Cause

Files and lines are those of e9aff426.

- [connectors 8](../finds/connectors.md#8-dasks-own-operations-after-a-fault) has the cases and their causes.
- [connectors 9](../finds/connectors.md#9-smaller) has the cases and their causes.
- [lineage 8](../finds/lineage.md#8-smaller-ones-each-lost-data-each-with-a-test-and-a-control-3-of-3-runs) has the cases and their causes.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 3 cases of R55 in `tests/bugs/open.txt`, from `test_connectors.py` and `test_lineage.py`. `pytest --runxfail tests/bugs -k "sample_of_a_bag or filled_in_outlives_a_node or dask_task_that_exits"` runs those and their controls.
