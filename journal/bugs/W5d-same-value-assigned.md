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

## Review

An independent attack broke it with `Model.shock = 0`, `SHOCKS["rate"] = 0` and an assignment in a nested function. The search of the bytecode is deleted.
No variable that the initializer can reach follows the caller, which is what a fork gives. See "an initializer sets an attribute and an entry" in `tests/test_pools.py`.
