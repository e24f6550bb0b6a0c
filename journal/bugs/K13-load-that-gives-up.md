# K13: a value was freed after `pickle.loads` of its name had returned (open)

**Open.** The test passes at d808c23.

## How it showed

`check.py --theme flapping --seed 27021` broke B2 and C11, and `audit.py --standbys --seed 2702103` broke promise 2. A driver that was muted or deaf loaded a name while
its owner still held the result. `loads` returned, the owner then let go, and the read raised `ObjectFreedError`.

## Cause

`loads` stops waiting when its owner seems dead, and returns a handle whose hold the owner has not heard of ([L6](L6-names-of-silent-owners.md)). Since
[T4](T4-driver-that-hears-nobody.md), every owner seems dead after 8 s to a driver that is itself cut off.

## What a user sees, and how to avoid it

A program keeps the original until another driver says, outside the runtime, that it has loaded the name. After a cut of over 8 s the value is gone, with an `ObjectFreedError`.
Keep the original until the other driver has read it.

## Tests

`kept_until_its_name_is_loaded` in `tests/bugs/test_checked.py`, which is expected to fail.
