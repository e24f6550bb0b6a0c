# relaunch-10: a frame from a file has another digest than in version 1

Found by a tester of version 2 of saved runs. It is lost data (model-labelled). The release does not have it.

## How it showed

A name that the release saved with a frame from `read_csv` was computed again. The design says that version 2 gives the same digest where version 1 read all of a value.

## Cause

`Digester._reduction` reads a copy, whose blocks are joined.

## Fix

A value with a frame also gets the digest that format 1 gave it. That reads the value twice.

## Test

See `format_1_is_used_for_a_frame` in `tests/resuming/test_sound_relaunches.py`.
