# hedge-14: a script cache's later results are not compared

## How it showed

A tester of the fixes to caches showed it. The driver filled 300 entries and changed a rate. A task got 2 for the last key, where the driver has 1. The fixer had admitted it, and 1acf5991 has it too.

## Cause

`cached_results._MOST_CONSTANTS` limits the comparison to the 256 oldest.

## Fix

Whenever the function is sent, all of the cache's results go with it. Plain keys and results travel as they are, since digests of many would be slow.

**One case is still open.** Past 256 constant results, a new one sends the function again only when their number has doubled. So a result that the driver adds in between is not compared until something else has changed. That matters if it was computed during a bump which the driver has undone before its next call. To send every new result would make hedge-10 unbounded.

## Tests

`test_14_` in `test_what_fills_leave_wrong.py`. The open case is `a_late_result_that_the_script_has_cached_during_a_bump_is_compared`.

## Cost

With 10,000 entries, sending the function takes 20 ms for 16. A task's repeat of a later key takes 45 µs for 29, since it is now guarded.
