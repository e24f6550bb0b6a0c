# memo-1: every new path has the same cached shock

## How it showed

A tester of the fixes to caches found it. A cached function draws random numbers. Its key has one part with its own `__eq__`, or a dataclass with `compare=False`, and another that is compared by identity, such as `self`. Each new object with equal data gets the first one's numbers, even within one task.

A thousand Monte Carlo paths had one distinct shock, where a plain loop and 1ee611c8 have a thousand. Ten tasks had one for ten.

## Cause

`fills._Starts` finds a start by the digest of the key's data. Two objects that are compared by identity have equal digests, though the cache takes them for two keys. So a real miss is taken for the refill of a dropped entry, and is replayed. The fix of hedge-4 (f7f4f198) brought this. A replay should need a key that equals the earlier one.

## Fix

The replay was undone. [What a fill does](../what-a-fill-does.md#four-guesses-that-did-harm) has the reasons.

## Tests

`test_1_` in `test_caches_in_sound_programs.py`.

## Cost

hedge-4 is open again for a key with its own `__eq__`.
