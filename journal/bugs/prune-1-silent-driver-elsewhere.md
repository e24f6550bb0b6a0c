# prune-1: pruning deleted the run of a driver that was silent on another machine

It was among the known issues, and was left after the fix for drivers on the same machine.

## How it showed

`tenure runs --prune` took a driver that was paused or cut off for dead after 10 s.

## Cause

A lease that is not renewed looks the same in both cases.

## Fix

A run is spared if its driver was on another machine and has not said that it left, unless its submission has ended. It is pruned on that machine, or with `--older-than`.
A first fix also pruned it after a week. That was a guess that deleted data, so only the operator's own figure counts now.

## Cost

Such a run takes room for longer.

## Test

`silent_on_another_machine`, in `tests/resuming/test_pruning.py`.
