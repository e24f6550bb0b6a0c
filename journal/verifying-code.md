# Verifying a job's code

Fourteen tests showed tasks running other code or reading other data than their driver had, mostly in silence.
They had three causes.

| Cause | Now |
|---|---|
| A node trusted its cache once a folder existed. | Each worker verifies the folder, and repairs it. |
| A node trusted whatever it had at the driver's paths. | Only the very same folder counts: the same inode, on the same kernel or on a network file system. |
| The driver decided by folder what is installed. | It decides by module, from the installer's `RECORD`, and by part for a namespace package. |

## When to verify

Only the last option was built. The figures are CPU time, each the median of 21, with the files in the page cache.

| Option | One file | 375 files, 6 MB | Against it |
|---|---|---|---|
| Read every file when a worker starts | 0.10 ms | 6.5 ms | Alone, it misses damage during a worker's life. |
| Also `stat` every file around each task | 0.008 ms | 1.3 ms | It would be paid twice for each task. |
| Verify only in the importer | | | It cannot see `open` or `os.path.exists`. |
| Verify at the start and at each import, and `stat` when inotify reports a change | | | Two system calls for each task of a job that has sent files. |

The kernel limits each user's inotify instances, often to 128. A worker that gets none falls back to `stat`.

The manifest lies beside the files, and the driver gives only its checksum, so verifying needs no round trip.
Python's bytecode files have no checksum, so the loader keeps its own.

## A file that changes while a task runs

The first version raised an error that allowed a retry. That was wrong: the retry may run in the same worker, where
a module still has what it read from the damaged file. The worker now ends.

Watching only for changes was wrong too. While a test truncated and rewrote a file several times a second under two
jobs, some of the 22,000 to 31,000 tasks of a job returned an empty read, in six runs of six. The kernel reports a
truncation only once it is complete, and a whole task fits in between. A worker now also looks at each file that
has been opened.

Files that tasks add are allowed, so each job has its own copy of its working directory. Jobs share the archive,
and a node still fetches it once.

## A task that writes to a sent file

At first a task's write counted as damage, and the worker simply exited. In ordinary use that was wrong three times
over: tasks that never touched the file used up their retries, the handles that their workers owned were lost, and
no error named the file. Only the last option was built.

| Option | Against it |
|---|---|
| Make the files read-only | Root ignores that, and `shutil.copy` passes the mode on. |
| Take a file with a new modification time for a task's | Another program's write would be trusted. |
| A copy for each worker | Up to 500 MiB each, and a node's workers would not see each other's files. |
| An audit hook releases a file just before Python changes it | It cannot see native code or subprocesses. |

For what is left, the worker ends its task with `Ending::FilesChanged`, and the node kills it and inherits its results.
The owner counts these apart from `max_retries`. There must be a limit, or a task that makes the change would run for
ever. With a single limit, a long task beside several such writers would reach it too. So the worker says whether it has
made a `write` call or run a subprocess since its files were last found right, and the limit is low only then. That
guess decides only when to give up, never whether a value counts.

## Versions of installed packages

With 91 packages, `importlib.metadata` took 57 ms of CPU to list their versions, and reading the names of their
metadata folders took 0.6 ms. Each worker does the latter, and says nothing if its checksum is the driver's.

## Reloads

A job could send the new version, but a rebuild would then need to know which version its task first ran. The driver
warns instead. It compares a file with what it sent only after Python has looked for that module or `%autoreload`
has run, so an edit alone gives no warning.

Comparing by path missed a second module of the same name, so modules are now compared by name. And an edit between
an import and the first task was found only from Python's bytecode file, which `PYTHONDONTWRITEBYTECODE` turns off.
A finder now records the checksum of each local file as it is imported.

## Limits

- Data files and native libraries are verified when a worker first uses their parcel, and after any change that
  the kernel reports. A disk that later returns other bytes with no write is noticed only for Python source.
- The kernel reports a deletion just after it takes effect. A task that misses the file and ends in that instant
  is not caught.
- Damage that one worker repairs goes unnoticed by another if a task releases the same file before that one looks.
- A task that writes other files is a suspect, so it can fail beside tasks that keep overwriting a sent file natively.
- The rule for network file systems has not been tried on one.
- A package without a metadata folder has no version to compare.
