# W331: tasks read a package's old data file after the script has rewritten it (open)

## How it showed

A script calibrated a model, wrote the new factor to a file in the model's package, and priced again. Tasks and an Executor still had the old factor.
One process and `ProcessPoolExecutor` had the new one. The nodes could not see the driver's folder.

The driver warns when it next sends a new function, as the guide says. If the script calls a remote function that it has already used, there is no warning at all.

## Cause

A package's data is frozen with its code, so that a rebuild reads what the first run read. The driver compares it only when it sends a function (`_code/reloads.py`).
By reading, d808c23 did the same.

## What was tried

The warning was made an error. A call of a new function then raised, but so did one that never reads the file, which is a sound program.
The call of a function that had already been sent still returned the old factor. So it was undone.

**A fix is left to try:** compare the data at each call, and send a changed package as a new version, with workers of its own. That costs a `stat` for each file and call,
and ends the rule that a job has one version of each module. It was not built, for lack of time.

## Tests

`test_a_task_does_not_read_the_old_contents_of_a_data_file_that_the_script_has_rewritten` is expected to fail. It accepts the new value, or an error.
