# R5: another user took the name of a folder that a cleaner had removed

Found by a tester, in the review of e9aff426. It is fixed, but for the case under "What is left".

## How it showed

After `/tmp` was emptied under a running node, a user with no privilege read a job's code, had workers import a module, and took the secret.

## Cause

The node checked `/tmp/tenure-UID` once, as it started. Workers then used it by name, made the folders below again with mode 755,
and checked the owner of the last alone. A head's `--dir` and the token file had no check at all, and anybody could lock
`roster.lock` or a node's `--dir`, which kept that process from starting.

## Fix

One routine, `crates/store/src/trusted.rs`, opens a path part by part, each from the descriptor of the folder above. It follows
links itself, and refuses a part that

- belongs to anybody but root and this user,
- is a file that others can write, or a folder that they can write and that is not sticky, or
- is a hard link in a folder to which anybody can add.

A group that is named after the owner and lists nobody else is not "others". Nor, outside sticky folders, is the owner of `/`, who
stands for root in a user namespace. A caller may admit one more user and one group, for a folder that a team shares.

The spill file, the logs, the roster, the token, the record of `tenure up` and the workers' copies of a job's files are all reached
through the descriptor that it returns. Locks are on files with mode 600. [R6](R6-a-link-chose-the-directory.md) and
[R7](R7-a-strangers-gitignore.md) use the same routine.

Tasks need a real path, for `__file__` and `sys.path`. So a worker checks that the path still leads to its descriptor whenever the
kernel reports a change, whenever an import finds a module there, and before a task starts a program. It makes the folder again if
it has gone. If another user has the name, the worker gives up its task, and the next [keeps the files in memory](R19-an-archive-for-a-folder.md).

## What is left

A task may be running at the moment when a cleaner removes its files. Until it ends, its own reads of data by path, and the
imports of a subprocess that is already running or that `multiprocessing` or native code starts, can reach a tree that another user has
made since. The task's outcome does not count, but such a subprocess has run that user's code. That user must know the whole path,
which has the hash of the job's files and was in a closed folder. A `--dir` outside the temporary folder is not affected.

Giving tasks `/proc/PID/fd/N` as the path would close it. But `__file__` would then differ in each worker, so results that contain it could
not be rebuilt, and `Path.resolve` and `os.getcwd` lead back to the name.

## Closing it by default

No check can protect a subprocess that imports by path, so the path itself must be one that nobody else can take. That holds if no folder
above it is writable by others, sticky or not. A node whose folder fails that test now takes a second folder for code alone
(`protect_code` in `crates/node/src/folder.rs`). It is a default folder like any other, so it is locked, and removed by its node or by the next to start.

| Place | Verdict |
|---|---|
| `XDG_CACHE_HOME`, then `~/.cache` | First. It is on disk, and cron and batch systems set `HOME`. |
| `XDG_RUNTIME_DIR` | Last. It is memory, a tenth of it by default, and goes at logout. |
| A home on a network file system | Skipped. Every machine of a fleet would unpack, lock and import there. |
| `/run` or `/var/cache` for root | Not used. `/run` is small and often `noexec`, and root has a home. |
| Moving the whole node's folder | No. The spill file needs the large disk, and is reached by descriptor. |

It applies to a `--dir` too, since `/scratch` is as shared as `/tmp`. It costs a start a few system calls, and the home up to 2 GiB of unused code.

What is left is a node with no such place, which warns in its log, and the copy in `/dev/shm` that a full disk causes. A cluster that `init` starts has no log, and gives no warning.

The open case `subprocess_that_is_already_running` planted its module in the temporary folder, and its node had a home below `/tmp`.
`test_no_other_user_can_plant_code_for_a_subprocess_that_is_already_running` replaces it. It has the same task and cleaner, gives the node an ordinary home,
and plants at whichever path the subprocess imports from. Its three cases lose the secret at c2763174. Its first version passed there too: it planted beside
`model.__file__`, which on one machine is the driver's own folder. `test_a_node_warns_if_every_place_for_code_is_below_a_shared_folder` pins the limit.

## Tests

`after_a_cleaner_has_emptied` in `tests/bugs/test_machines.py`, and `tests/bugs/test_trusted_folders.py`.

## Cost

- A head, a node or a driver does not start if its folder or token is below a folder that others can write and that is not sticky, such as
  a container's volume with mode 777, or below another user's folder. The error names the part.
- A head and the commands now need `/proc`, as nodes always did.
- A node of an earlier build does not see the lock of this one on a `--dir`.
- One check takes about 8 µs. An unchanged copy needs none between tasks.

## Review

Tried: a user with no privilege under four umasks, shared homes, tasks that fork, and other things than a folder in place of a copy.
The tests are in `tests/bugs/test_other_users.py`.

Mended:

- The check before a program or an import needed the worker's descriptors and user. So it failed in a forked child that had closed them, as
  `pexpect`'s does, or had dropped its privileges, and a task that was out of descriptors ran 101 times. It is now one `lstat`, and a process
  that has become another user is not checked.
- A zip file in the place of a package's folder went to `zipimport` unchecked, so the worker itself ran another user's code.

Left: even a local `tenure.init()` fails if the temporary folder has mode 777, as an `emptyDir` of Kubernetes does, and a pod's user cannot
change that (`containers_volume`). It also fails, unless `TENURE_TOKEN` is set, if a group can write to the home folder.

## Outcome

`TENURE_TRUST_LOCAL_USERS=1` now accepts a folder of root's that others can write, and the refusal names that variable. It is not the default, since a process cannot tell
a container's volume from a shared machine's `/scratch` with the same mode.

The two cases that were left have since been closed, as [old-16](old-16-planted-code-after-a-cleaner.md) says.
