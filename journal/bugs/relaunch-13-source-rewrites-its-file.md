# relaunch-13: a name that is computed again rewrites the file of saved names (open)

Found by a tester of version 2 of saved runs. It is a wrong answer (model-labelled). The release does not have it.

## How it showed

A checkpoint drew from a generator with no seed, wrote a file and returned its path. The second launch called it again. One reader was loaded with the old draw, and another read the new one. Files are a stated limit, but only the relaunch itself changed this one.

## Cause

A name that takes its source by value is loaded if that value is equal, though the source was set aside.

## Proposed fix

That of relaunch-1.

## Test

See `has_rewritten_its_file` in `tests/resuming/test_sound_relaunches.py`.

## Outcome

The fix that caused it is kept, since it closed many more wrong answers. Left to try: note which set-aside values the driver reads, and compute again every name that comes up after such a read.
