# R176: The cleanup of an interrupted orphan spoils a finished file (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

A child writes `with gzip.open(path, "wt")`, and starts a subprocess for each row. Its parent's node falls silent, so the runtime holds the child at its next subprocess. The second try
finishes, `get` returns, and the file is whole. At the verdict, seconds later, the first child is interrupted. Its `with` block writes the archive's end into the finished file, which then raises `BadGzipFile`.
A child that removes its partial output in an `except BaseException` removes the finished file. No native code is involved, and the child's node is sound.

It breaks F2, E6 and U1.

## Cause

Files and lines are those of db4d1e7c.

An orphan is interrupted and not killed (`runner/halting.rs:102`), and `runner/lease_waits.rs:46` then lets it empty and remove files with no lease. Writes to a file that is already open are never held up.
An attempt that is `Halt::Obsolete` is killed at the same wait.

## Outcome

Fixed, by one rule: an orphan gets no lease.

- If it tries to empty or remove a file, to start a subprocess or to submit a task, it gets `KeyboardInterrupt` again. Its worker lives, and earlier tasks' threads go on.
- Before the runtime raises in a task, the worker looks for an *overtaken* file: one that is open for writing, and does not end where the worker has got to (`workers/writes.rs`).
  Another attempt may have written that since. If there is one, the task first waits for a lease. An orphan is held there until its worker is killed, 2 s after the interrupt.

A task that has been cancelled cleans up as before. Cleanup that is native, that renames a file or that flushes one in append mode is not held up, as in [W70](W70-running-attempt-behind-a-cut.md#outcome).

## Tests

`child_of_a_lost_parent` in `tests/bugs/test_core_fourth_review.py`, and `an_orphan_removes_no_file` in `tests/bugs/test_orphans.py`.

## Cost

An orphan leaves its temporary files behind, as a crash would. So it does a lock file that is not empty.

A file that is written at chosen offsets, such as SQLite's, always looks overtaken. An orphan's worker that has one open is killed, with its earlier tasks' threads. Its node inherits its results.

The answer to `AwaitLease` now says whether the lease is granted.

## Review

`cancel` was tried during `get`, `put` and submits, with and without a database open, and so were `shutdown` and a driver's exit. None is late, and a cancelled task still cleans up.

Two of the costs are regressions, and take only a crash of the parent's worker. Both are open, in `tests/bugs/test_review_of_orphans.py`.

- `removes_its_partial_output`: a child skips its work if its file is there, and removes that file if it is interrupted. The removal is refused, so the next try returns half a file, with no error.
  With a lock file that holds a process id, the next try raises `FileExistsError`. A crash of the child itself always did the same, whereas the old bug harmed programs that are safe against any crash. So the fix stays.
- `outlives_an_orphan`: an earlier task's thread has SQLite open, and the orphan has no file at all. The worker is killed, and the thread's work is lost. That breaks C20.

Counting only the files that the running task has emptied (`_BegunFiles` in `_fencing.py`) would mend the second, but would not see a native writer such as Parquet's. It was not built.
