# W40: a task is told that a file of the driver's does not exist (open)

## How it showed

With no `working_dir` and no shared folder, `os.path.exists("override.csv")` is false in a task. So are `isdir` and `isfile`, and a listing
by an installed library finds nothing.

## Cause

Only packages are sent, and `stat` raises no audit event for the hook of [W20](W20-data-outside-packages.md).

## Fix

None. Wrapping `os.stat` would work, but it would fail `if not exists("out"): makedirs("out")` and every check for a local cache,
which are right now. Give `working_dir`, or keep the data in a package.

## Tests

`test_a_known_difference_from_one_process_is_gone[W40]` is expected to fail.

## Cost

None.
