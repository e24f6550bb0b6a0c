# hedge-4: each task has another cached table of shocks

## How it showed

A tester of the fixes to caches found it. Twenty tasks on one worker read a cached table and got twenty tables, where a plain loop has one. They also took 4.5 s instead of 1.0 s. With several workers, 1acf5991 had one table for each (pricer-3). On one worker it was right at 1acf5991.

## Cause

An entry that ends with its task is filled again from the next task's stream.

## Fix

A key with its own `__eq__` is fixed. Its entry is still computed again in each task, but from the random numbers that it had before, provided that all of the key's data is as it was. A clearing, an eviction, an error or the task's own seed gives new numbers, as in a plain loop.

**It is open for a property that the program may drop.** To drop an absent value leaves no trace, so a worker cannot tell a reset that has run from one that has not. It is also open for a fill that runs beside other threads, or inside which another cache draws. [What a fill does](../what-a-fill-does.md#random-numbers-after-the-streams) has the attempts.

## Tests

`an_entry_that_only_the_runtime_drops_keeps_its_numbers`, `an_entry_that_a_plain_loop_would_fill_again_gets_new_numbers`, and `test_4_` in `test_sound_uses_of_caches.py`, whose case of a reset is expected to fail.

## Cost

A miss in a cache takes about 5 µs more. A worker keeps a generator's state, up to 25 KB, for each such key that has drawn.
