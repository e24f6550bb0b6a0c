# R63: a head's old folder stops nodes, and `down` in a container deletes a live cluster's folders

Found by a tester, in the review of e9aff426.

## How it showed

A head's old folder makes nodes on loopback exit. `down` in a container deletes a live cluster's folders.

## Cause

Files and lines are those of e9aff426.

- [machines 10](../finds/machines.md#10-a-heads-old-folder-makes-every-node-on-loopback-drain-and-exit): crates/node/src/reachability.rs:106 acts for good on saved lines that no head has heard from.
- [machines 11](../finds/machines.md#11-tenure-down-in-a-container-that-shares-tmpdir-deletes-the-hosts-live-clusters-folders-and-leaves-it-unstoppable): crates/cli/src/local/mod.rs:35 and 77 take processes that they cannot see for dead.

## Fix

A saved node has [no profile until it has called](R62-copied-head-folder.md#fix), so it is no runner, and no node on loopback leaves because of it.

`up` and `down` remove nothing while a head or a node holds the lock on its folder. They fail, and say where to run `down`. On a network file system
whose locks are local to each machine, another machine's cluster is still not seen.

## Tests

`old_folder_does_not_stop` and `down_in_a_container` in `tests/bugs/test_machines.py`.

## Review

An old folder was restored under load: see [R62](R62-copied-head-folder.md#review). Nothing was found.
