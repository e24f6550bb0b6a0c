# relaunch-14: a name outlives a source that its own function names (open)

Found by a tester of version 2 of saved runs. It is a wrong answer (model-labelled). The release has it too.

## How it showed

A random scenario that cannot be saved was checkpointed on first use, inside the functions of other names. The resumed answer had two draws.

## Cause

A name's sources are only the handles that can be reached before its call.

## Proposed fix

Record the checkpoints that a call makes, and treat later names as in relaunch-1.

## Test

See `that_its_function_names` in `tests/resuming/test_sound_relaunches.py`.
