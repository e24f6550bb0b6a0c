# R180: A read that fails behind a cut spoils a finished file (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

A task calls `get` inside `with gzip.open(path, "wt")`, and its node is cut off. It succeeds elsewhere, and the file is whole. After 8 s the first attempt's `get` raises the provisional `OwnerLostError`, and
its `with` block writes the archive's end into the finished file, which then raises `BadGzipFile`. No file is reopened, so this is not [W70](W70-running-attempt-behind-a-cut.md).
Any writer that adds an ending as it closes, as for zip or Parquet, should do the same. That is reasoned.

It breaks F2, E6 and E8.

## Cause

Files and lines are those of db4d1e7c.

`runner/doubts.rs:37` voids the attempt's outcome, but the task is shown the error although its lease has long ended. `_fencing.py` holds up only opens, removals and subprocesses.

## Outcome

Fixed, by [R176](R176-cleanup-of-an-orphan.md#outcome)'s rule. If `get`, `put` or a future is about to raise one of the runtime's errors, and the worker has an overtaken file, it first waits for a lease.
That includes `GetTimeoutError`, which did the same harm. The worker is killed there if the task has succeeded, or if another attempt is out and this one is void.

An exception of the program's own still closes the file. So does the timeout of `as_completed` or of `Future.result`. That is part of [W70](W70-running-attempt-behind-a-cut.md#outcome).

## Tests

`read_fails_behind_a_cut` in `tests/bugs/test_core_fourth_review.py`, and `read_times_out_behind_a_cut` in `tests/bugs/test_orphans.py`.

## Cost

Each such error in a task costs a look at the worker's descriptors. With an overtaken file, which includes an open SQLite database, the error is late while the driver or the submitter is silent.
After 25 s of the submitter's silence the worker is killed, as for any write, and no retry is used.

## Review

The cost is a regression, which breaks C15, and is open: `times_out_while_its_driver_is_paused` in `tests/bugs/test_review_of_orphans.py`. With SQLite open, a task's `get(timeout=0.5)` took 6 s
during a pause of 6 s of its driver. No other attempt existed. [R176](R176-cleanup-of-an-orphan.md#review) has a possible mend.

A log that only this worker writes holds nothing up, and the wait did not use up a task's time limit. A `get` that times out costs about 0.1 ms more.
