# relaunch-14: a name outlives a source that its own function names

Found by a tester of version 2 of saved runs. It is a wrong answer (model-labelled). The release has it too.

## How it showed

A random scenario that cannot be saved was checkpointed on first use, inside the functions of other names. The resumed answer had two draws.

## Cause

A name's sources are only the handles that can be reached before its call.

## Fix

The index says that an unsaved name was nested. Every name that was saved with or after it is computed again.

## Test

See `that_its_function_names` in `tests/resuming/test_sound_relaunches.py`.
