# relaunch-13: a name that is computed again rewrites the file of saved names

Found by a tester of version 2 of saved runs. It is a wrong answer (model-labelled). The release does not have it.

## How it showed

A checkpoint drew from a generator with no seed, wrote a file and returned its path. The second launch called it again. One reader was loaded with the old draw, and another read the new one. Files are a stated limit, but only the relaunch itself changed this one.

## Cause

A name that takes its source by value is loaded if that value is equal, though the source was set aside.

## Fix

`reads.py` notes each name whose value this launch or an earlier one has replaced. Once the script has waited for any result after that, every saved name that comes up is computed again, unless it was saved before the old value.
Any wait counts, since a later task may hand the path on.

A value that has only numbers and dates is left out, because it can name no file. cron-33 has since narrowed that.
A value of version 1 counts only if it has a text that looks like a path. Without that, one batch of the names of desks had the rest of a sample of version 1 computed again.
A value that cannot be saved is computed in every launch. It counts if it has an address, or the path of a file that was written after its launch began.

## Cost

One value with text that is computed again early in a script can now have the rest computed again. Each `get` and `wait` makes one more call of a Python function.

## Tests

See `has_rewritten_its_file` and `that_a_task_rewrote` in `tests/resuming/test_sound_relaunches.py`.
