# relaunch-8: a batch of version 1 over a set gives each item another's result

Found by a tester of version 2 of saved runs. It is a wrong answer (model-labelled). The release has it too (resume-3).

## How it showed

The release saved a batch over a set of desks. A launch with another order of that set loaded it with no warning.

## Cause

`Comparer.compare` ignores the order for version 1, whose digests do not have it.

## Fix

A batch of format 1 whose inputs have a set is computed again.

## Test

See `over_a_set_in_format_1` in `tests/resuming/test_sound_relaunches.py`.
