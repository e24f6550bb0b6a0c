# relaunch-6: each map reads its task's variables again

Found by a tester of version 2 of saved runs. It is another promise (model-labelled). The release does not have it.

## How it showed

Thirty checkpoints each mapped a task that mentions one table of 200,000 rows. The first launch took 24 to 27 s, and the release 1.5 s. The manual says that a variable is read once.

## Cause

`Maps.note` calls `with_variables`, which starts new readings for each map.

## Fix

A map's digest leaves out the variables that are among the call's inputs already.

## Test

See `read_once_for_all_maps` in `tests/resuming/test_sound_relaunches.py`.
