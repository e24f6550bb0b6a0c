# hedge-1: a second fill of a key repeats its random numbers

## How it showed

A tester of the fixes to caches found it. Twenty tasks that each summed 252 daily shocks under a default `lru_cache` gave one distinct value, against twenty in a plain loop. So did tasks that clear their shocks as they end. A calibration with a random start failed in all of 200 tries, for six keys of eight. It was right at 1acf5991.

## Cause

The seed of a fill follows from the job, the cache, the caller's clearings and the key (`fills.OfFunction`). An eviction and an error leave no trace in it, and `caches.end_task` takes back a task's clearing.

## Fix

The rule that gave each fill streams of its own was undone, which opens pricer-3 again. [What a fill does](../what-a-fill-does.md#streams-for-fills-were-undone) says why.

## Tests

`test_1_` in `test_sound_uses_of_caches.py`.
