# W5d: an initializer's assignment was lost if it changed nothing

## How it showed

The initializer of a base run set `SHOCK = 0`, which it was already. The caller then set 5 for itself, and the pool's calls used 5.

## Cause

A worker tells its own assignments by the value's identity.

## Fix

A global that the initializer's code assigns to no longer follows the caller's assignments.

## Tests

"an initializer assigns the value that a global had already" in `tests/test_pools.py`.

## Cost

None.
