# memo-5: a log or a lock file makes each task fill a cache again, with other numbers

## How it showed

A tester of the fixes to caches found it. Each task appends to a log whose path is also an argument of a cached function, or both open one lock file with `a+`. The entry never lasts, so each task computes it again, and has other numbers if that function draws any.

Twenty tasks on one worker had twenty tables of shocks, where a plain loop and 1ee611c8 have one. They took 4.8 s for 0.56 s with the log, and 6.5 s for 0.71 s with the lock.

## Cause

`own_files` (f7f4f198, hedge-13) counts any open for writing as new data, an append too, and any argument that names the file as a read. The entry ends with its task. Its key is whole, so its numbers are not replayed as hedge-4's are.

## Fix

The rule about a task's own files was undone. [What a fill does](../what-a-fill-does.md#four-guesses-that-did-harm) has the reasons.

## Tests

`test_5_` in `test_caches_in_sound_programs.py`.

## Cost

hedge-13 is open again.
