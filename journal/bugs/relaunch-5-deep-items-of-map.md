# relaunch-5: a map over deep items raises inside a checkpoint

Found by a tester of version 2 of saved runs. It is a crash (model-labelled). The release does not have it.

## How it showed

The function mapped over a chain of 200 objects that it had made. The first launch raised `RecursionError`.

## Cause

`Maps.note` gives the items to `Digester`, which uses several frames for each level.

## Fix

A value that is too deep counts as unread.

## Test

See `over_deep_items` in `tests/resuming/test_sound_relaunches.py`.
