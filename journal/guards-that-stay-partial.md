# Three guards that stay partial

The study proposed a mechanism of the kernel's for each of these rows. None was built, for the reasons below, which come from reading and not from trials. Each row stays a bug, since a better runtime is possible.

| Row | Proposed | Why not |
|---|---|---|
| known-6 | Run a repeated import under Landlock | Landlock binds a thread for good, so the import needs a thread of its own. An SQLite connection, a `decimal` context and `signal.signal` all belong to the importing thread. A thread that the import starts would never be able to rotate a log, and SQLite could not remove its journal. The present guard would have to stay for kernels before 6.2, so nothing would be deleted. |
| known-38 | Keep unpacked parcels in `/dev/shm` | Every job's data would take memory on each node. A container's `/dev/shm` is often small and `noexec`, so the disk stays as the fallback, and the row with it. |
| callers-8 | Empty stand-ins, watched by inotify | It raises for any listing of a folder that stands for the driver's, where today's check knows the pattern. That refuses a task which lists its own outputs beside the driver's data. |

What might close them:

- **known-6:** the fork server already has a seccomp listener. It could be asked about each truncation, removal and rename, and refuse them during a repeated import. That covers `ctypes`, direct system calls and commands, and would replace the patching of libraries. Each such call in a task would then wait for the fork server, which needs measuring.
- **known-38:** checksum a data file after each task that has opened it. `FolderWatch` already reports those. It costs a read of the whole file for each task.
- **callers-8:** have `NativeFiles` note `opendir`, and judge it as a listing with no pattern. It has the false errors above, and does not see a command.
