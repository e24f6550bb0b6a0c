# relaunch-12: a launch with the wrong date behind a handle spoils the run

Found by a tester of version 2 of saved runs. It is lost data (model-labelled). The release has it for single names, but not for a batch.

## How it showed

A half-saved run was launched with another date, which was behind a handle, and then with the right one. The last launch was refused. For a batch the mistaken launch was not refused, and replaced the saved parts.

## Cause

`Checkpoints._complete` sets the batch aside before the verdict on its handles is known. A launch is recorded as refused only if `checkpoint` itself raises.

## Fix

A half-saved batch waits for the comparison of its handles, and a refusal by a task is recorded too.

## Test

See `wrong_date_behind_a_handle` in `tests/resuming/test_sound_relaunches.py`.
