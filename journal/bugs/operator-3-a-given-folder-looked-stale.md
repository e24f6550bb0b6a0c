# operator-3, system-7 and operator-24: a node's given folder was judged by names

## How it showed

Testers of the operator's commands found this. A driver deleted a live node's `--dir` that was called `node-1`. Another user's `tenure.lock` kept a node out of a sticky folder.

## Cause

Any `node-*` that could be locked counted as stale, and the lock of a given folder has a fixed name.

## Fix

Only a whole `node-ID@HOST@BOOT` of this user's, with no `tenure.lock`, can be stale. If a stranger has the lock's name, the node takes a private folder of that form inside the given one.

## Tests

See `test_a_driver_does_not_remove_the_folder_of_a_live_node`, `test_a_local_cluster_does_not_remove_a_nodes_folder_in_the_users_cache` and `test_another_user_cannot_keep_a_node_out_of_a_sticky_folder`.
