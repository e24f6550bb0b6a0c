# hedge-3: a task that clears a cache and reprices is refused

## How it showed

A tester of the fixes to caches found it. The driver computed a discount factor, and each task bumped the rate, called `cache_clear` and computed it again. The task raised, for a script's function, a module's function and a `cached_property`. It was right at 1acf5991.

## Cause

`Fill.end` and `cached_results._call_and_compare` compare a fill with the caller's entry, even if the task has cleared or dropped that entry.

## Fix

A fill is no repeat once the task has cleared that cache, or if the program may drop that property.

## Tests

`test_3_` in `test_sound_uses_of_caches.py`.
