# hedge-4: each task has another cached table of shocks

## How it showed

A tester of the fixes to caches found it. Twenty tasks on one worker read a cached table and got twenty tables, where a plain loop has one. They also took 4.5 s instead of 1.0 s. With several workers, 1acf5991 had one table for each (pricer-3). On one worker it was right at 1acf5991.

## Cause

Such a fill gets no streams of its own, and nothing raises when it draws from the task's (`fills.py`). Also, `memo_calls._dropped_properties` takes a plain function with `delattr`, or with `vars` and any `pop`, to drop every property of the job, since its owner is the empty string.

## Fix

None yet.

## Tests

`test_4_` in `test_sound_uses_of_caches.py`.
