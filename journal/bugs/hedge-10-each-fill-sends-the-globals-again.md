# hedge-10: each fill in the driver sends the function's globals again

## How it showed

A tester of the fixes to caches found it. A hundred calls beside a book of 20,000 rows took 9.0 s, against 0.07 s. It was right at 1acf5991.

## Cause

Each new constant result changes the digests that go with the function (`cached_results.Results`).

## Fix

None yet. A call has no place for the new results but the function's own pickle. To send them less often would let a worker repeat an unguarded fill, which is a loss. To have workers ask the driver would make a rebuild depend on entries that were added after its call.

## Tests

`test_10_` in `test_sound_uses_of_caches.py`.
