# relaunch-18: names that seed for themselves are computed again in another order (open)

Found by a tester of version 2 of saved runs. It is lost data (model-labelled). The release does not have it.

## How it showed

The script seeded a global generator, and each name seeded it again before drawing. In another order every name was computed again, with the same values.

## Cause

`Sequences.are_in_step` cannot tell seeding from drawing.

## Proposed fix

Tell a call that seeds from one that only draws, or record this as a cost of the fix for user-4.

## Test

See `seed_for_themselves` in `tests/resuming/test_sound_relaunches.py`.
