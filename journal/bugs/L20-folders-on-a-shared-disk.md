# L20: a starting node could delete another machine's live folder

## How it showed

By reading. It needs a `TMPDIR` that several machines share, and was not reproduced on NFS.

## Cause

A default folder that could be locked was taken for a dead node's. On NFS a lock on a folder is seen only by the machine that holds it.

## Fix

A default folder's name now has the hostname and the kernel's boot id. A node removes only folders that share one of the two with it.

## Tests

`leaves_another_machines_folder`, in `crates/node/src/folder.rs`.

## Cost

A folder stays if its machine never starts another node, or comes back from a reboot with another hostname.

## Review

Nodes with an empty hostname, one of 64 bytes and one with `:`, `@` and `/` ran tasks. A dead one's folder was removed by a node with another hostname on the same kernel.
