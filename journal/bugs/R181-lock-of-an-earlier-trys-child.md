# R181: A task fails for good if its child meets the lock of an earlier try's child (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

A child takes a `flock` that does not wait, so it is safe to repeat after a crash. Its parent's worker is stopped by a signal, and is replaced. The first child runs on, the second meets its lock, and the parent fails for good with
`BlockingIOError`. So it does if the parent's node is killed while the first child is in a native call, since the retry starts at once and the orphan is killed only after 2 s. A task that takes the lock itself succeeds.

It breaks U1, D12 and F3.

## Cause

Files and lines are those of db4d1e7c. The cause was read in the code, and not confirmed by a patch.

[R112](R112-second-attempt-that-raises.md)'s rule, `has_overlapped` in `owner/repeats.rs:162`, looks only at the task's own attempts. The first has ended, and the branches to its children are not consulted.

## Proposed fix

Count an exception only if no branch of an earlier try was open during the attempt, and otherwise run the task again once those have ended. After a lost attempt that had submitted tasks, also disregard an exception within the orphans' 2 s.

## Tests

The cases of R181 in `tests/bugs/open.txt`, from `test_core_fourth_review.py`. `pytest --runxfail tests/bugs -k "first_trys_lock"` runs those and their controls.
