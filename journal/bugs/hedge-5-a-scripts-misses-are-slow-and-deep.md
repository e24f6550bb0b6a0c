# hedge-5: a miss in a script's cache is slow, and recurses less deeply

## How it showed

A tester of the fixes to caches found it. A recursive annuity raised at a depth of 360. A thousand misses of a method of a curve with 300 points took 0.69 s of CPU, against 0.012 s. Ten thousand misses with a number as the key took 0.71 s, against 0.09 s. It was right at 1acf5991.

## Cause

Constant results are now compared too, so `cached_results._call_and_compare` wraps the function. It adds a frame to each level, and digests each key with no checksum first.

## Fix

The wrapper is native, and does not count towards the recursion limit. A plain key is looked up as it is, and any other is digested only if its checksum matches one of the script's.

## Tests

`test_5_` in `test_sound_uses_of_caches.py`.

## Cost

A miss with a new number as its key takes 17 µs for 27.
