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
3. The script's own changes made a new version of the data, with workers of its own. It was undone too: see "Review of the versions".

What stays is a warning, which is no fix. The driver hears of writes from inotify (`_code/rewrites.py`), so the next call warns even if its function was used before.
Each file causes that once. Where the kernel refuses inotify, or the write is on another machine, through a memory map or by replacing a folder, the warning still waits for a new function.
So does that for [a file that has been added or removed](R33-data-files-added-or-removed.md).

## Cost

One system call, about 3 µs on a busy machine, for each call of a driver that has sent package data, and one inotify instance, with a watch for each folder. Nothing waits for a worker.

## Review

These programs were right before the second attempt, and raised with it:

- The driver saves results in a table of the package's SQLite database, and tasks read rates from another table.
- Somebody adds a comment to a data file while the job runs, or removes the checkout. The guide says that files may be edited then.
- The driver adds to a file of remembered results, which tasks look in before they compute.
- A `functools.cache` was filled from the file before the change. The attempt's author found this one.

Every later call that opened the file failed, so a `git pull` could end a nightly job. The driver cannot tell such a change from a calibration.
The old bug is worse when it happens, but not likelier, and now has a warning. So the errors were undone. The reviewer cut the watcher down to the warning, and a second reader has read that, but not attacked it.

## Tests

`script_has_rewritten` in `tests/test_neighbours.py` is expected to fail. It accepts the new value, or an error. So are the cases of `tests/test_job_files.py` that are marked `READS_OLD_DATA`,
and four of `tests/bugs/test_data_versions.py`, about links and new folders. The rest of that file has the programs which the versions broke, and which the next attempt must keep right.
`tests/test_rewritten_data.py` has the warning, and programs like those above. Its first test was replaced for the third attempt, and is now as it was before.

## Review of the versions

In 64bd30b1 an audit hook saw which of a package's files the script's own Python code wrote, added, moved or removed. The next call packed those, and each function's pickle carried them.
Each version had workers of its own, since a worker may have cached what it has read, and each of those had a private copy of the package. While it repeated an import, that was as the driver's import had found it.
That gave the new value in the case above, but not after a write by native code, with a filled cache, or in an older pool.

A review found eleven regressions, and mended six. These programs were right before, and were left:

- **A wrong answer, with no warning.** On a node that shares the folder, a new worker's import read the driver's live file. It got 5 where the driver had 2, or failed if the file had gone.
- A task failed if its native code, such as SQLite, wrote a file that the script had added.
- A file that a task had written beside its module was missing for later tasks.
- A progress file or a log for each step started a worker for each call: 150 calls took 5.5 s for 0.4 s.
- Each function's pickle held the script's outputs. With 20 MiB of them and 20 functions, the driver took 650 MiB for 53.

The mechanism was then narrowed. Only a change to a file that had been sent made a version, and that version's `__file__` led to the private copy on every node. The cases of all five passed, but their causes stayed:

- An output that the last run has left was sent with the package. So on its second night the same script starts a worker for each call (`earlier_run_has_left`).
- A task adds to a file beside its module, the script rewrites another, and the next task silently begins that file anew (`adds_to_an_earlier_tasks_file`). On one machine, its output never reaches the driver's folder.

Nothing tells an input from an output, and two versions cannot share one folder. The old bug warns, and these did not. So the versions were undone.
