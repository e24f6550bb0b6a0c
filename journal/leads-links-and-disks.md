# Leads on links and disks

| Lead | Outcome |
|---|---|
| A node deletes another machine's live folder on NFS | Fixed: [L20](bugs/L20-folders-on-a-shared-disk.md). |
| A hung disk stalls every transfer | Fixed: [H30](bugs/H30-hung-disk-and-transfers.md). |
| `tenure drain` says that a paused node has left | Fixed: [H31](bugs/H31-drain-and-unlisted-nodes.md). It is not known whether the first sighting had this cause. |
| Weights are dropped on a kept connection | Fixed: [H32](bugs/H32-weights-on-a-kept-connection.md). |
| `owner/securing.rs` and `python/src/session.rs` fail a task on a disk fault with no retry | No longer so, by reading. Since e61b722d the first goes through `on_no_room_to_keep`, and the second marks its error with `for_want_of_room`. Both run the task again. |
