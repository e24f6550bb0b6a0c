# K7: a task that returns handles runs again if its driver is muted

It is what is left of P2.

## How it showed

`check.py --theme stalls --seed 27015`, twice. A task returned a value with handles inside, just as its driver was muted for 14 s or deafened for 9 s.
It ran again as the fault healed. That breaks B10 and D1. The value was right.

## Cause

It is [T14](T14-download-broken-by-a-cut.md), whose fix the checked commit did not have. A result with handles inside is copied to its owner's node before
it is ready, and a download that the driver's own cut broke gave up its source.

## Fix

That of T14.

## Tests

`returns_handles_runs_once` in `tests/bugs/test_checked.py`. It passed in four runs of four with that fix, and is no longer expected to fail.

## Cost

None beyond T14's.

## Review

See [that of T14](T14-download-broken-by-a-cut.md#review), which found no repeat.
