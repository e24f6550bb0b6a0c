# memo-6: each bump reads every key of a script's cache again

## How it showed

A tester of the fixes to caches found it. The script has filled a large cache, and then bumps a global between calls, or passes code that uses that cache. Each such call takes three times as long as before with plain keys, and ten times with objects as keys.

With 20,000 frozen dataclasses as keys, ten bumps took 6.2 s, against 0.64 s at 1ee611c8. With 200,000 integers, twenty took 6.8 s for 2.1 s. With 30,000 pairs, a hundred calls whose argument's class uses the cache took 11.5 s for 3.2 s. The machine was busy, and each was timed once.

## Cause

Since f7f4f198 (hedge-14), `Results.digests` covers all entries, and is computed anew for each sending, even if the cache has not changed.

## Fix

Only the 256 oldest constant results are sent again. [What a fill does](../what-a-fill-does.md#four-guesses-that-did-harm) has the reasons.

## Tests

`test_6_` in `test_caches_in_sound_programs.py`.

## Cost

hedge-14 is open again.
