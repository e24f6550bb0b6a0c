# `tenure.output`: files that appear whole

**The problem.** A task that writes its file in place can leave half of it: its machine loses power, it is the backup that loses a race, or it wakes
from a pause and reopens the file that another attempt has finished. The runtime tried to hold such attempts back just before a harmful write,
but a machine can stop between any check and its write. Only the storage can refuse that write. Five known issues (W9, three rows of W70, and R176)
told the user to write under another name and rename, which is easy to get wrong: a fixed temporary name is shared by both attempts, and
without a sync a power cut leaves the new name on an empty file.

**The choice.** A context manager that gives a unique path in the same folder, and then syncs it, renames it and syncs the folder.
It sends no message. Every whole file of a deterministic task is as good as another, so attempts need not agree on a winner.

| Option | Why not |
|---|---|
| An open file in place of a path | HDF5, Arrow, SQLite and subprocesses want a path. |
| The owner chooses which attempt may rename | A round trip for each file, and a pause between the answer and the rename defeats it. |
| A private folder for each draft, so that the file has its final name | It also hides the draft from `Path.glob("*.csv")`, which matches names that start with a dot. But a kill would leave a folder, and a writer's side files would be lost with no error. |
| Creating the draft beforehand | Writers that insist on a new file would fail, and a block that wrote nothing would publish an empty file. |
| Drafts that are folders | No system call replaces a folder that has files on every file system, so a repeat could not publish. It is refused, and the draft is kept. |

A device or a pipe is refused as the target: as root, `tenure.output("/dev/null")` would have replaced that device.
The audit hook that holds up destructive writes ignores drafts. Otherwise an interrupted orphan could not remove its own.

**What we got wrong.** The draft's name first kept the last 100 bytes of the file's. That cut a character in two, and libraries that encode
paths as UTF-8 would have refused it. It keeps 50 characters.

**Cost.** Medians on ext4, with the worst in brackets, beside other work. Nearly all of it is the two syncs.

| File | `open` and `write` | With `tenure.output` |
|---|---|---|
| 1 KiB, 300 times | 0.02 ms (0.1) | 1.0 ms (14) |
| 1 MiB, 100 times | 0.27 ms (0.5) | 1.9 ms (18) |
| 100 MiB, 5 times | 33 ms (40) | 65 ms (69) |

**Tests.** `tests/attempts/test_output_files.py` has the programs of W9's backup and of R176's partial output, rewritten to use it, and an attempt that
wakes late. No test was removed. The cases that write in place still fail, since nothing in the runtime has changed for them.
