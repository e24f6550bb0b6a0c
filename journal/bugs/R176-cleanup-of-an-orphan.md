# R176: The cleanup of an interrupted orphan spoils a finished file (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

A child writes `with gzip.open(path, "wt")`, and starts a subprocess for each row. Its parent's node falls silent, so the runtime holds the child at its next subprocess. The second try
finishes, `get` returns, and the file is whole. At the verdict, seconds later, the first child is interrupted. Its `with` block writes the archive's end into the finished file, which then raises `BadGzipFile`.
A child that removes its partial output in an `except BaseException` removes the finished file. No native code is involved, and the child's node is sound.

It breaks F2, E6 and U1.

## Cause

Files and lines are those of db4d1e7c. The cause was read in the code, and not confirmed by a patch.

An orphan is interrupted and not killed (`runner/halting.rs:102`), and `runner/lease_waits.rs:46` then lets it empty and remove files with no lease. Writes to a file that is already open are never held up.
An attempt that is `Halt::Obsolete` is killed at the same wait.

## Proposed fix

Kill an orphan that is waiting for a lease, or whose submitter was silent for long enough to be suspected. The node inherits its table, as after any such kill.

## Tests

The cases of R176 in `tests/bugs/open.txt`, from `test_core_fourth_review.py`. `pytest --runxfail tests/bugs -k "child_of_a_lost_parent"` runs those and their controls.
