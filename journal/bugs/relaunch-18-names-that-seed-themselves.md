# relaunch-18: names that seed for themselves are computed again in another order

Found by a tester of version 2 of saved runs. It is lost data (model-labelled). The release does not have it.

## How it showed

The script seeded a global generator, and each name seeded it again before drawing. In another order every name was computed again, with the same values.

## Cause

`Sequences.are_in_step` cannot tell seeding from drawing.

## Fix

While a function that calls `seed` runs, a trace function looks at the generator just before each such call. If nothing has drawn from it by then, the
entry says so. The state before is then no input, and the state after is always restored. So `random.seed(random.random())` does not count. The first
fix read only a function's first calls from its bytecode, and has been deleted.

A call under a debugger is not traced, and version 1 has no such record. Those names are loaded in the same order, and computed again in another.

## Test

See `seed_for_themselves` in `tests/resuming/test_sound_relaunches.py`, and `seed_before_they_draw` in `test_changes_by_calls.py`.
