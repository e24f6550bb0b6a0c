# hedge-2: workers draw the same name, and empty each other's file

## How it showed

A tester of the fixes to caches found it. Three workers wrote twelve rows to one file, which kept eleven. At 1acf5991 they wrote three files with twelve rows. It was right at 1acf5991.

## Cause

Every worker fills an entry from the same seed (`draws/of_fills.py`), and the guard covers only keys that the caller has.

## Fix

The rule that gave each fill streams of its own was undone, which opens pricer-3 again. [What a fill does](../what-a-fill-does.md#streams-for-fills-were-undone) says why.

## Tests

`test_2_` in `test_sound_uses_of_caches.py`.
