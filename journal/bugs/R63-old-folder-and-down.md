# R63: a head's old folder stops nodes, and `down` in a container deletes a live cluster's folders (open)

Found by a tester, in the review of e9aff426.

## How it showed

A head's old folder makes nodes on loopback exit. `down` in a container deletes a live cluster's folders.

## Cause

Files and lines are those of e9aff426.

- [machines 10](../finds/machines.md#10-a-heads-old-folder-makes-every-node-on-loopback-drain-and-exit): crates/node/src/reachability.rs:106 acts for good on saved lines that no head has heard from.
- [machines 11](../finds/machines.md#11-tenure-down-in-a-container-that-shares-tmpdir-deletes-the-hosts-live-clusters-folders-and-leaves-it-unstoppable): crates/cli/src/local/mod.rs:35 and 77 take processes that they cannot see for dead.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 2 cases of R63 in `tests/bugs/open.txt`, from `test_machines.py`. `pytest --runxfail tests/bugs -k "old_folder_does_not_stop or down_in_a_container"` runs those and their controls.
