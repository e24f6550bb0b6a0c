# W331: tasks read a package's old data file after the script has rewritten it (open)

## How it showed

A script calibrated a model, wrote the new factor to a file in the model's package, and priced again. Tasks and an Executor still had the old factor.
One process and `ProcessPoolExecutor` had the new one. The nodes could not see the driver's folder.

The driver warned when it next sent a new function. If the script called a remote function that it had already used, there was no warning at all.

## Cause

A package's data is frozen with its code, so that a rebuild reads what the first run read, and files can be edited while a job runs.
The driver compared it only when it sent a function (`_code/reloads.py`). By reading, d808c23 did the same.

## What was tried

1. The warning was made an error. That refused functions that never read the file, and missed those that had been sent already. It was undone.
2. The driver watched the data with inotify and `stat`. Each call carried the files that differed when it was made, and failed if it opened one from Python.
   That stopped the wrong number, except in native code. It was undone for the programs under "Review".

## Fix

The third attempt makes a new version of the data (`_code/revisions.py`). An audit hook sees which of a package's files the script's own Python code writes, adds, moves or removes.
The next call packs those, and each function's pickle carries them. So a call has the data of its submission, and so do its children and its rebuilds.
Each version has workers of its own, with private copies of the package. While such a worker repeats an import, its copy is as the driver's import found it.
Code keeps one version, and edits from outside change nothing.

## What is left

In these cases calls have the old data, and the driver warns, once for each file:

- Native code or a subprocess wrote the file. inotify does not say which process did, so it looks like an edit from outside.
- The script still has the file open for writing, so it may be half written.
- One of the job's `functools` caches had entries at the change, and has not been cleared since. A worker fills its own, and would get another value than the driver has.
- The call is a pool's that had been used before the change. Its workers must keep their state, and share their copy with others.

The driver hears of other writes from inotify (`_code/rewrites.py`), so the next call warns even if its function was used before.
Where the kernel refuses inotify, or the write is on another machine, through a memory map or by replacing a folder, the warning waits for a new function.
The files of `runtime_env` are as they were at `init`. On a node that shares the driver's folder, `__file__` leads to the files as they are now, as before.

## Cost

One system call, about 3 µs on a busy machine, for each call of a driver that has sent package data, and one inotify instance, with a watch for each folder. Nothing waits for a worker.

Each version starts new workers, and each of those unpacks the package. So a script that writes in its package between all its calls pays a worker's start for each.
Every function's pickle holds all the changed files. The first write after a call searches the heap for filled caches.

## Review

These programs were right before the second attempt, and raised with it:

- The driver saves results in a table of the package's SQLite database, and tasks read rates from another table.
- Somebody adds a comment to a data file while the job runs, or removes the checkout. The guide says that files may be edited then.
- The driver adds to a file of remembered results, which tasks look in before they compute.
- A `functools.cache` was filled from the file before the change. The attempt's author found this one.

Every later call that opened the file failed, so a `git pull` could end a nightly job. The driver cannot tell such a change from a calibration.
The old bug is worse when it happens, but not likelier, and now has a warning. So the errors were undone. The reviewer cut the watcher down to the warning, and a second reader has read that, but not attacked it.

## Tests

`script_has_rewritten` in `tests/test_neighbours.py` passes, as do the first cases of `tests/test_job_files.py`. There `however_the_script_has_rewritten_it` has what is left, and is expected to fail.
`tests/test_rewritten_data.py` has the warnings, and programs like those above. Its first test expected a warning after the script's own write, and was replaced:
`sees_a_rewrite_or_warns` expects the new value and no warning for a task, and the old value and a warning in the other three cases.
