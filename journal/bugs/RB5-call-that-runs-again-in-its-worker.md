# RB5: `Executor(1)` applies a call twice if it runs again in the same worker (open)

Found by a tester, in the review of fb957a63.

## How it showed

A node pauses for 1.5 s during a call of an `Executor(1)`, and one of the two attempts then raises or loses its node. The call runs again on globals that it has changed already: totals of 20 and 120, for 10 and 110.

The error stays in all later calls. The answers are right if both attempts return. This is not R51, since the state can be pickled and the worker is an old one.

## Cause

Files and lines are those of fb957a63. The cause was read in the code, and not confirmed by a patch.

Spoiled outputs make the task run once more (`owner/repeats.rs:135`). `_Tracker.resume` (`_checkpoints.py:107`) restores nothing if the last checkpoint is this worker's own, or if there is none, although the worker has run an attempt since.

## Fix

Proposed, and not tried. Number the checkpoints. A worker that has begun a call since the one that it is given, and whose own is not the newest, must be retired, and the call sent to a new one.

## Tests

The cases of RB5 in `tests/bugs/open.txt`, from `test_client_programs.py`. `pytest --runxfail tests/bugs -k "counts_a_call_once"` runs those and their controls.
