# relaunch-1: a name outlives a source that it finds in a growing dict

Found by a tester of version 2 of saved runs. It is a wrong answer (model-labelled). The release does not have it.

## How it showed

A script kept its checkpoints' handles in a dict. One drew from a generator with no seed, so the second launch computed it again. A saved name that had read it from the dict was loaded, and a new name got the new draw. An upgrade alone does the same: a checkpointed date of version 1 was computed again and stored in a dict, and the answer had two dates.

## Cause

`Readings.of` keeps the first reading of the dict, so the later handles are not among the name's sources. That did no harm while a saved name was never computed again.

## Fix

Once an earlier result is unsaved or has been computed again, a name whose variable has changed in place is computed again too.

## Test

See `finds_in_a_growing_dict` in `tests/resuming/test_sound_relaunches.py`.
