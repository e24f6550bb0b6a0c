# hedge-8: a restored state gives a cached pricer other numbers

## How it showed

A tester of the fixes to caches found it. A delta that is 1.0 in a plain loop came out as 1.9 and as -0.9. It was right at 1acf5991.

## Cause

The first fill draws from streams of its own. The second follows `setstate`, which counts as a seed, and so draws from the task's.

## Fix

The rule that gave each fill streams of its own was undone, which opens pricer-3 again. [What a fill does](../what-a-fill-does.md#streams-for-fills-were-undone) says why.

## Tests

`test_8_` in `test_sound_uses_of_caches.py`.
