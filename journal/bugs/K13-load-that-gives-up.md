# K13: a value was freed after `pickle.loads` of its name had returned

The test passes at d808c23.

## How it showed

`check.py --theme flapping --seed 27021` broke B2 and C11, and `audit.py --standbys --seed 2702103` broke promise 2. A driver that was muted or deaf loaded a name while
its owner still held the result. `loads` returned, the owner then let go, and the read raised `ObjectFreedError`.

## Cause

`loads` stops waiting when its owner seems dead, and returns a handle whose hold the owner has not heard of ([L6](L6-names-of-silent-owners.md)). Since
[T4](T4-driver-that-hears-nobody.md), every owner seems dead after 8 s to a driver that is itself cut off.

## Fix

A driver's load gives up on an owner only while that driver is in touch (`node/presumption.rs`).

**What is left:** a load still returns early if the loader hears others but not the owner, or is a task on a node that is cut off. Promise 4 needs that, since the owner may be dead.
Through such a cut of over 8 s, keep the original until the other process has read it. The simulator's `a_load_waits_for_an_owner_behind_a_long_cut` shows that, and is expected to panic.

## Tests

`kept_until_its_name_is_loaded` in `tests/bugs/test_checked.py`. Two of the simulator's cases relied on the early return. Nobody else has read these changes:

- `a_name_that_is_freed_while_the_driver_that_loads_it_is_cut_off…` has the same script, and now requires that the load waits and is refused.
- `a_task_that_carries_a_stale_name…` now pauses the owner first, so that the load gives up while its driver is in touch. It still fails without the fix for L26.

## Cost

`pickle.loads` in a driver that hears nobody waits until it does, as at d808c23.

## Review

An independent attack tried cuts of 7, 15 and 24 s, pauses of 12 and 24 s, and a dead owner with no head. Each load ended, and no value was
lost.
