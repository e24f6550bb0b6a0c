# relaunch-18: names that seed for themselves are computed again in another order

Found by a tester of version 2 of saved runs. It is lost data (model-labelled). The release does not have it.

## How it showed

The script seeded a global generator, and each name seeded it again before drawing. In another order every name was computed again, with the same values.

## Cause

`Sequences.are_in_step` cannot tell seeding from drawing.

## Fix

`seeding.py` reads a function's first calls from its bytecode. If it seeds a generator before any branch or other call, the state before is no input, and the state after is always restored.
Noting at run time that a call has seeded was not chosen, since `random.seed(random.random())` would look the same. A function that seeds after other calls is still computed again in another order.

## Test

See `seed_for_themselves` in `tests/resuming/test_sound_relaunches.py`.
