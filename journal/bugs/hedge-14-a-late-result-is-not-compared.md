# hedge-14: a script cache's later results are not compared

## How it showed

A tester of the fixes to caches showed it. The driver filled 300 entries and changed a rate. A task got 2 for the last key, where the driver has 1. The fixer had admitted it, and 1acf5991 has it too.

## Cause

`cached_results._MOST_CONSTANTS` limits the comparison to the 256 oldest.

## Fix

**It is open.** To send all of the cache's results with the function made each bump up to ten times slower ([memo-6](memo-6-each-send-digests-the-whole-cache.md)), so that was undone. [What a fill does](../what-a-fill-does.md#four-guesses-that-did-harm) has the attempt.

## Tests

`test_14_` in `test_what_fills_leave_wrong.py` and `a_late_result_that_the_script_has_cached_during_a_bump_is_compared` are expected to fail.
