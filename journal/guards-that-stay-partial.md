# Three guards that were partial

The study proposed a mechanism of the kernel's for each of these rows, and none was built. This page has why, and what was built instead. The rejections come from reasoning, and not from trials.

## A repeated import empties a file (known-6)

| Option | Outcome |
|---|---|
| Run the import under Landlock | Rejected. Landlock binds a thread for good, so the import needs a thread of its own. An SQLite connection, a `decimal` context and `signal.signal` all belong to the importing thread. |
| Ask the fork server's seccomp listener about each truncation, removal and rename | Rejected. A filter cannot be switched off, so every such call of every task would wait for the fork server. A signal would make it fail with `EINTR`, as in remains-6, and Python does not repeat `os.remove`. |
| Give `ctypes` and `cffi` the guard's functions when they look one up, and guard `syscall` and `ftruncate` | Chosen. |
| Spare a task's other threads by their ids, where the guard used to be off | Chosen. |

A command, and code that makes system calls without the C library, are still unguarded. The command was not in the row before. It was found while testing this.

## A disk changes a job's data file (known-38)

| Option | Outcome |
|---|---|
| Keep unpacked parcels in `/dev/shm` | Rejected. Every job's data would take memory on each node, and a container's is small. |
| Checksum a file after each task that has opened it | Rejected. A lookup in a 100 MB database would cost a read of all of it, and a file that stays open gives no notice. |
| Checksum it again only if a page has left the cache | Chosen. A task can see a bad disk only through a page that is read anew. |

A worker maps each data file that has been opened, verifies it once more, and never touches the mapping. The kernel takes a page out of the mapping when it drops it, and nothing puts it back. So one read of
`/proc/self/pagemap` after each task shows whether any was dropped. This does not see a bad page that is read and dropped again within one task, or anything where the page map cannot be read.

That read was first made after every task. With a 90 MB file, an empty task then took 1,030 µs of its worker's CPU, against 90 µs with an empty file, in single runs on a busy machine. So above 1 MiB it is now made only
if the worker itself has read from a disk, or has rested for twenty times as long as the last one took. A page that another process had read anew was so noticed late.

The time no longer decides. Above 1 MiB, the page map is read whenever any process of the machine has read from a disk since the last reading, by `pgpgin` in `/proc/vmstat`. That is exact, since a page that has only left the cache
misleads nobody, and the kernel counts a read before its bytes arrive. On a file system that is not on the machine's own disks, the map is always read. Reading the count took under 56 µs on 32 cores.
On a machine that reads its disks all the time, each task again pays about 11 µs for each MB of data files that its worker has opened.

## Native code lists data that was not sent (callers-8)

| Option | Outcome |
|---|---|
| Empty stand-ins, watched by inotify | Rejected. It would raise for a listing by any process on the node. |
| Note `opendir`, `glob` and their kin, and judge each as `os.listdir` is | Chosen. The readers of Arrow and Polars keep their patterns, so a task may still read its own files beside the driver's data. |

A command's listing is still not seen.

**The first test of this was nearly empty.** Its script paused only once, so its last task usually ran before the damage. A copy of it then failed once in 17 runs. Two guesses at the cause were wrong, and printing the kernel's count in each task showed it.
Mending that test exposed a bug. A repair between two tasks makes a new file, so a descriptor that the worker had kept still read the damage. Such a worker now ends.
A second reader noted that a mapping with no descriptor is not seen (saved-72). The worker's own mapping of each data file looks the same in `/proc/self/maps`.
The watch now tells its own addresses, so any other mapping of a replaced file ends the worker too. Ending it for every such mapping would end an actor whose library a cleaner has only removed.
So the watch's own mapping is compared with the repaired file first, and the worker stays if they are equal.
