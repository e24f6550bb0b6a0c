# R112: A task fails for good if its second attempt raises because of the first

Found by a tester, in the review of fb957a63.

## How it showed

A node pauses for 1.5 s, and its task starts on another. That attempt meets the first one's file lock and raises, and the sound task fails for good.

The lock is a `flock` that does not wait, so the task is safe to repeat after a crash. A scratch folder does the same. It happens with default options, with `backup=False` and in an Executor, and both before and after the node is back. The task succeeds if its second attempt waits for the lock, or if the first returns before the exception arrives.

## Cause

Files and lines are those of fb957a63. The cause was read in the code, and not confirmed by a patch.

`owner/ending.rs:81` gives the current attempt's exception to `on_no_outputs`, whether or not another attempt is out. Only the exception of an attempt that is not current leads to another run.

## Fix

An exception counts only if its attempt overlapped no other (`has_overlapped` in `owner/repeats.rs`). Otherwise the task rests until its other attempts have ended,
or their nodes have been silent for 8 s, and runs again with no retry used. The other attempt's outputs are not used, since the one that raised may have cut its file short.
Backup attempts, which a task asks for, are as before.

## Tests

`meets_the_firsts_lock` in `tests/bugs/test_client_programs.py`.

## Cost

After a node's silence, a task that really raises runs once more, and its error waits for the first attempt, or up to 8 s for a dead node.
A first attempt that holds its lock through a longer silence still fails the task.
