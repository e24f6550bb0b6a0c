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

## Review

The wait for the other attempt had no limit. If the first attempt hung after its node's pause, and the second raised, the task never ended. It used to raise, or to succeed on a retry.

- **Mended:** an attempt that does nothing at all for 20 s is now stopped, as a repeat that hangs is.
- **Open, and a regression:** the task still never ends if that attempt polls for ever, or hangs and has `backup=False`. A time limit on the wait would bring this bug back for every long task.

The tests are `although_its_first_hangs` in `tests/bugs/test_mirrors_and_hangups.py`. A pool of one worker still counted a call once when both of its attempts raised.

## Outcome

**Tried for a task with `retry_exceptions`, and undone in review.** After the wait for a repeat, the other attempt and its children were interrupted, and the task then ran alone.
That assumed that such a task cleans up after any exception. But `retry_exceptions` does not cover a `KeyboardInterrupt`, and says nothing of the task's children. One short pause of a node then broke two programs that were right before:

- A task that removes its half-written file in `except Exception` left it there. The next run read it, and **returned 3 in place of 10, with no error**.
- A child with `backup=False` was cut short and left its scratch folder, so every later try raised.

Both are in `tests/bugs/test_review_of_limits_and_rebuilds.py`. A wrong answer is worse than a wait that a `timeout` ends, so `[polls-lasts]` is open again. The test of a child's lock that came with the fix went with it.

**It stays open.** In `tests/bugs/test_overlapped_attempts.py`, the cases `polls` and `works` look the same to the runtime until `works` ends, which could take any time.
The first needs its attempt to be stopped. The second needs it to go on, since only that attempt removes its scratch folder. Both were run: `works` is right, and `polls` never ends.

**The simulator's seeds still fail** (9513177, 9517984, 9521046 and 9526861). In each, the task waits up to 8 s for an attempt on a silent node, as the guide says, and `NoStarvation` allows 5 s.
A wait of 4 s was built and undone. All four seeds passed with it, but a task whose first attempt held its lock through a pause of 5 s failed for good, and is right with 8 s.

**Closed** under leases: [a first attempt that only polls is now stopped](../orphans.md#a-first-attempt-that-waits-after-its-confined-twin-has-failed-r112). One with `backup=False` has asked never to be.
