# hedge-6: a large key makes each miss slow

## How it showed

A tester of the fixes to caches found it. A thousand misses with a frozen curve of a thousand rates took 0.55 s of CPU, against 0.04 s. It was right at 1acf5991.

## Cause

`cache_keys.text_of` writes out the whole key in Python at each miss, for a seed that most fills never use.

## Fix

The rule that gave each fill streams of its own was undone, which opens pricer-3 again. [What a fill does](../what-a-fill-does.md#streams-for-fills-were-undone) says why.

## Tests

`test_6_` in `test_sound_uses_of_caches.py`.
