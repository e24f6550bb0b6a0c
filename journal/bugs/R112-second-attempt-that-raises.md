# R112: A task fails for good if its second attempt raises because of the first (open)

Found by a tester, in the review of fb957a63.

## How it showed

A node pauses for 1.5 s, and its task starts on another. That attempt meets the first one's file lock and raises, and the sound task fails for good.

The lock is a `flock` that does not wait, so the task is safe to repeat after a crash. A scratch folder does the same. It happens with default options, with `backup=False` and in an Executor, and both before and after the node is back. The task succeeds if its second attempt waits for the lock, or if the first returns before the exception arrives.

## Cause

Files and lines are those of fb957a63. The cause was read in the code, and not confirmed by a patch.

`owner/ending.rs:81` gives the current attempt's exception to `on_no_outputs`, whether or not another attempt is out. Only the exception of an attempt that is not current leads to another run.

## Fix

Proposed, and not tried. If an attempt raises while another of its task is out, wait for that one as outputs do, and run the task once more with no retry used. Fail it only by a run that overlapped none.

## Tests

The cases of R112 in `tests/bugs/open.txt`, from `test_client_programs.py`. `pytest --runxfail tests/bugs -k "meets_the_firsts_lock"` runs those and their controls.
