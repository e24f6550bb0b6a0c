# memo-4: a task that clears an unused cache slows every later call

## How it showed

A tester of the fixes to caches found it. Each task clears a module's cache which it has not filled, as a `finally` block may. Calls that are made one after another then take 18 to 39 times as long beside a large module.

Three hundred calls took 3.6 s, against 0.20 s at 1ee611c8, with a book of 20,000 rows. With 50,000 rows, such a call took 39 times as long as one that clears nothing.

## Cause

Since 6e334b51 (pricer-6), `fills._pass_on_clearings` reports each such task to the driver, even if the cache was empty. From reading, the driver then takes a new snapshot, and the worker walks `gc.get_objects()` in `repeat_clearings`.

## Fix

**It is open, and the fix that caused it stays.** Without that fix, a task that publishes new prices and clears their cache leaves the other workers with the old ones, and no error. That is worse than this wait.

To report only a cache that is not empty would be wrong, since the publisher's worker may be the one that has never filled it. Beside 50,000 lists, the driver's call takes 6 ms, and the worker's walk over all objects 4 ms. A clearing that travelled apart from the snapshot would spare the first.

## Tests

`test_4_` in `test_caches_in_sound_programs.py`. It is expected to fail.

## Cost

A call after such a task takes 10.3 to 10.5 ms there, for 0.24 ms at 1ee611c8.
