# hedge-4: each task has another cached table of shocks

## How it showed

A tester of the fixes to caches found it. Twenty tasks on one worker read a cached table and got twenty tables, where a plain loop has one. They also took 4.5 s instead of 1.0 s. With several workers, 1acf5991 had one table for each (pricer-3). On one worker it was right at 1acf5991.

## Cause

An entry that ends with its task is filled again from the next task's stream.

## Fix

**It is open.** A worker was made to replay the first fill's numbers for a key with the same digest. That gave distinct objects one draw ([memo-1](memo-1-new-objects-share-one-draw.md)), and was undone. [What a fill does](../what-a-fill-does.md#four-guesses-that-did-harm) has the attempts.

## Tests

`an_entry_that_only_the_runtime_drops_keeps_its_numbers` and both cases of `test_4_` in `test_sound_uses_of_caches.py` are expected to fail. A fix must also pass `an_entry_that_a_plain_loop_would_fill_again_gets_new_numbers`.
