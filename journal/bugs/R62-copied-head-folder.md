# R62: a head with a copy of a running cluster's folder takes its nodes (open)

Found by a tester, in the review of e9aff426.

## How it showed

A head with a copy of a running cluster's folder takes its nodes, and later declares them dead.

## Cause

Files and lines are those of e9aff426.

- [machines 9](../finds/machines.md#9-a-head-that-starts-from-a-copy-of-a-running-clusters-folder-takes-that-clusters-nodes-and-both-lose-handles): crates/core/src/cluster/head.rs:124 takes saved lines for its own members and hands them to drivers. `introduce` (line 484) condemns a node that it has never heard. Members carry no identity of their head's cluster, and a direct probe that succeeds counts for nothing (crates/head/src/shell.rs, `None => {}`).

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The case of R62 in `tests/bugs/open.txt`, from `test_machines.py`. `pytest --runxfail tests/bugs -k "copy_of_a_running_clusters_folder"` runs those and their controls.
