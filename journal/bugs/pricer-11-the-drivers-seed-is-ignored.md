# pricer-11: a seed before each of two calls is ignored

## How it showed

A tester of pricing code found it. The driver seeded before each of two bumped calls, and the delta was 8.13 for 0.54.

## Cause

Each task has its own stream, whatever its caller has seeded.

## Fix

A caller notices a seed after its first call, and later calls carry that fact. A task that then draws with no seed of its own raises (`draws/reseeding.py`). To pass the seed on would give all the tasks of a loop one stream. Pools are exempt, since a seed does not reach a standard pool's running workers either.

## Tests

`test_11_` in `test_pricing_code.py`, and the second part of `test_fills_of_caches.py`.

## Cost

A script or a notebook that seeds again, and whose tasks draw, raises until it passes seeds or declares the generator `local`.
