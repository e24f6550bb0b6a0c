# R180: A read that fails behind a cut spoils a finished file (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

A task calls `get` inside `with gzip.open(path, "wt")`, and its node is cut off. It succeeds elsewhere, and the file is whole. After 8 s the first attempt's `get` raises the provisional `OwnerLostError`, and
its `with` block writes the archive's end into the finished file, which then raises `BadGzipFile`. No file is reopened, so this is not [W70](W70-running-attempt-behind-a-cut.md).
Any writer that adds an ending as it closes, as for zip or Parquet, should do the same. That is reasoned.

It breaks F2, E6 and E8.

## Cause

Files and lines are those of db4d1e7c. The cause was read in the code, and not confirmed by a patch.

`runner/doubts.rs:37` voids the attempt's outcome, but the task is shown the error although its lease has long ended. `_fencing.py` holds up only opens, removals and subprocesses.

## Proposed fix

If a worker is part-way through a file (`workers/writes.rs`) and has no lease, kill it in place of showing it the provisional error. Its attempt is void in either case.

## Tests

The cases of R180 in `tests/bugs/open.txt`, from `test_core_fourth_review.py`. `pytest --runxfail tests/bugs -k "read_fails_behind_a_cut"` runs those and their controls.
