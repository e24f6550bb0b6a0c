# R178: The pause of a finished value's owner uses up a time limit

Found by a tester, in the review of db4d1e7c.

## How it showed

A task with `timeout=1` reads a `put` that a task on another node had returned. That node pauses for 5 s, and gets no verdict. All four tries were killed, and the task raised `TaskTimeoutError`.
The guide leaves such a wait out of the limit, and a paused driver's value is read in time. The review of [R25](R25-time-limit-spent-on-a-rebuild.md) had reasoned this, and the README does not list it.

It breaks U1 and C8.

## Cause

Files and lines are those of db4d1e7c. The cause was read in the code, and not confirmed by a patch.

Only the owner can say that a result has finished (`reads.rs:214`), and `may_wait_for_driver` (`runner/time_limits.rs:94`) allows for the silence of the job's driver alone.

## Fix

The clock stops while the owner of a result that the task waits for has been silent for a second or more, for up to 25 s (`unanswered_for` in `runner/time_limits.rs`).

## Tests

They are in `test_core_fourth_review.py`. `pytest tests/bugs -k "finished_values_owner"` runs those and their controls.

## Review

A task with `timeout=4` read a value in a loop that caught every error, while the owner's node was killed or paused for good. With a head, it raised `TaskTimeoutError` after 4 s and 10 s.
With no head, its worker was killed after 12 s, and the task stayed pending with a provisional `OwnerLostError`. It used to time out at 4 s, but a limit over 8 s already ended in that way. Nothing was mended.
