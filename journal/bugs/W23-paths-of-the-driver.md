# W23: a decorated function read its data from a node's old checkout (open)

## How it showed

A module had `HERE = Path(__file__).parent`, and its `@tenure.remote` function read the node's old file at the driver's
path. Since the fix of [W7](W7-module-globals.md), its helpers did too.

## Cause

The global differs from the worker's, so it counted as the driver's change.

## Fix

A string or path that leads to something that was sent is moved to the worker's copy, if it is a global or a value in a
global dict (`_Move` in `_globals.py`). One in another kind of object, in a default argument or in a script's globals is
still the driver's.

## Tests

`test_path_made_from_a_modules_file_does_not_lead_into_the_nodes_old_checkout`.

## Cost

By reasoning: one pass over each such dict when a function is loaded. A task that writes under such a path now writes to
the node's copy.

## Review

An independent review kept the rule: it moves only a path that leads to something that was sent, and does nothing where the node
shares the driver's folder, which a task that writes there confirmed. It now also applies to the driver's changes (W17).

## Paths that cannot be moved

A path in a default argument, an object, an argument or the script's globals still read the node's old file. A worker whose machine has another
checkout at one of the driver's folders now watches what Python opens there (`_check_reading` in `_code/unsent.py`). The read raises if the
driver's file at that path differs, unless the node's was written after the job began. A listing raises if the driver would find more. An equal
file, a hidden one and one that only the node has are read as before.

The test is `no_path_of_the_drivers_reads_other_data`. The cost, by reasoning, is a round trip to the driver for each such file in each task,
and a checksum on both sides for each version of it. A job that kept different data under one name inside each machine's checkout now fails.
Jobs with `working_dir` get the audit hook too, and the check of listings under the driver's absolute paths.

Native code and subprocesses raise no audit event. So a path that is one of a task's arguments counts as read, unless the task has written that file.
So does a database that `sqlite3` opens. A file of over 64 MiB was compared only by its size. It is now read whole on both sides, unless its time of change is equal too.
The tests are `native_code_does_not_read_other_data_in`, which was expected to fail, and `large_file_or_a_database`. The cost is that reading, once in each
worker, and a refusal for a task that is given the path of such a file and does not use it.

Native code with a path that the task has made, or found in a global, is seen only by the kernel. Since Linux 5.13, fanotify tells any process which files it has opened itself.
A worker on a node with an old checkout now watches its first 500 folders (`_code/opens.py`), and compares those files when the task returns. Later calls of that function in that worker fail too.
The tests are `by_a_path_that_it_has_made` and `may_read_an_equal_file`. By reasoning, it costs a listing of those folders as such a worker starts, and two system calls for each task.

Still open: a subprocess, since the kernel does not say which other process opened a file. The same goes for native code where fanotify is refused, as in most containers
and beyond 128 workers of one user, and for what another function finds in a module that an earlier task has imported. Nor is a `working_dir` watched that is outside the driver's directory and import paths.
`subprocess_does_not_read_other_data` and `unwatched_checkout` are expected to fail. Since [R34](R34-files-known-by-inode-or-clock.md), no file is judged by its times.

## Review of the comparison

Each machine had a checkout, and a job was run twice, before and after the fix. `joblib.Memory` and `importlib.metadata` gave the same answers.
Four things had become errors, and are allowed again: a log that is opened with `a+`, files in `__pycache__`, where Numba keeps its cache,
a package's metadata, and listing a checkout's subfolder whose entries have changed since the job began. That listing shows the node's files,
as it did before. The test is `machines_own_logs_caches_and_outputs`.

One refusal stays: a cache that an earlier job left in the node's checkout, if the driver's has other bytes. Nothing tells it from old data.
The error says to keep it in a hidden folder.

200 tasks that each read an equal file took 1.4 s and not 0.04 s, on one worker, while the driver ran Python.

## Review of arguments as reads

With an old checkout on the node, these were unchanged: an output path that pandas or Arrow writes, a folder, an equal file, strings that are no valid path, a task that yields, and a new database.

Three programs that were right are now refused, each given the path of a file that differs between the checkouts. One only takes its base name, one writes beside it, and one
opens it as a log and logs nothing. None can be told from native code that reads it, so the rule stays. 1,000 tasks that were given an equal file's path took 1.9 s and not 0.5 s.

## Review of fanotify

It only notifies, so it blocks no other process. It reported the same for root and for another user, and a full queue raised nothing, though opens after its 16,384 events are missed.
Each watching worker adds about 1 µs to every open in those folders, by any process: 7 µs became 80 µs with 64 watchers. Only nodes with a checkout of their own pay that.
