# W331: tasks read a package's old data file after the script has rewritten it (partly fixed)

## How it showed

A script calibrated a model, wrote the new factor to a file in the model's package, and priced again. Tasks and an Executor still had the old factor.
One process and `ProcessPoolExecutor` had the new one. The nodes could not see the driver's folder.

The driver warned when it next sent a new function. If the script called a remote function that it had already used, there was no warning at all.

## Cause

A package's data is frozen with its code, so that a rebuild reads what the first run read. The driver compared it only when it sent a function (`_code/reloads.py`).
By reading, d808c23 did the same.

## Fix

A first attempt made the warning an error. That refused functions that never read the file, and missed those that had been sent already. It was undone.

Now the driver watches the folders of the data that it has sent with inotify, which also reports native code and subprocesses. It also looks at every file
at least once a second while it makes calls (`_code/rewrites.py`). Each call carries the names of the files that differed when it was made, and its children inherit them.
A task fails with an error that names the module if it opens the node's copy of one, even if it catches that error. The warning now comes with a function that was already used too.

These go on as before: earlier calls and their rebuilds, calls that do not read the file, calls after the file has been put back, the import of a module that the driver
had imported before the change, and the initializer of a pool that had begun. A module that the driver reloads after the change is imported again in other workers, and fails if it reads the file.

## Cost

About 3 µs for each call of a driver that has sent package data, measured on a busy machine, and one inotify instance. Where the kernel refuses that, or another machine changes the file,
a call within a second of the change may miss it.

**One right program now fails.** If a `functools.cache` was filled from the file before the change, one process keeps the old value, and so did tasks. Now a worker that has to fill
its own cache gets the error. The driver cannot tell that cache from one that was filled just after the change, where the old value is wrong. The fix is kept, since a wrong number is worse than this error.

## What is still open

- Native code that opens the file itself, other than SQLite, reads the old contents. The driver only warns.
- `exists`, `stat` and listings describe the package as it was sent.
- The error for a cache, above.

**A fix is left to try** for all but the cache: send the changed package as a new version, with workers of its own, and give earlier imports the first version. For the cache, the driver
would have to note its own reads of the file. Neither was built.

## Tests

`test_a_task_does_not_read_the_old_contents_of_a_data_file_that_the_script_has_rewritten`, and `tests/test_rewritten_data.py`. There `test_a_rewritten_file_that_python_does_not_open` and
`test_a_cache_that_was_filled_before_a_rewrite_has_the_old_contents` are expected to fail.
