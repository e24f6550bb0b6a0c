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

What stays is a warning, which is no fix. The driver hears of writes from inotify (`_code/rewrites.py`), so the next call warns even if its function was used before.
Each file causes that once. Where the kernel refuses inotify, or the write is on another machine, through a memory map or by replacing a folder, the warning still waits for a new function.

**A fix is left to try:** send a changed package as a new version, with workers of its own, and give earlier imports the first version. It was not built.
It ends the rule that a job has one version of each module: a `git pull` would change a running job's data under its frozen code.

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

`test_a_task_does_not_read_the_old_contents_of_a_data_file_that_the_script_has_rewritten` is expected to fail. It accepts the new value, or an error.
`tests/test_rewritten_data.py` has the warning, and programs like those above.
