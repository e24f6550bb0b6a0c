# relaunch-15: an input in `resume_despite` still has a name computed again

Found by a tester of version 2 of saved runs. It is lost data (model-labelled). The release does not have it.

## How it showed

A half-saved batch ran again in full, for an exempt variable that its task mentions. With an exempt connection as the first argument, the warning said that the second argument, a number, had a connection, and advised exempting that too.

## Cause

`with_variables` folds every variable into `the items`. One `Digester` reads all arguments, and what it has not read sticks to the later ones.

## Fix

Each argument has its own flags, and the fix of relaunch-6 leaves exempt variables out of a map's digest. A `local` variable that is passed to the map still counts.

## Test

See `that_is_exempt` in `tests/resuming/test_sound_relaunches.py`.
