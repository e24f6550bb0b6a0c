# W27: a rebuild that returned an instance of an abstract class's subclass was refused

## How it showed

`NondeterministicTaskError`, if only one of the two workers had loaded the script's class before. The fix of
[W6](W6-class-attributes.md) caused it.

## Cause

A pickle leaves out a `__module__` that the base has too, so the next load deleted it from the class, which changed its
digest.

## Fix

That attribute is never deleted.

## Tests

"an abstract class's instance is rebuilt on a fresh worker" in `tests/test_one_process.py`.

## Cost

None.

## Review

An independent review read the change, and found nothing.
