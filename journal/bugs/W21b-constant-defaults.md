# W21b: a default argument made each parent pickle its child again

## How it showed

`resubmitted_itself_many_times` in `tests/bugs/test_core.py` ran past its 50 s on a slower machine, even an idle one. Each of its 66,000 steps took 0.8 ms.

## Cause

The fix for [W21](W21-globals-of-children.md) pickles a child again for each parent, unless it leads only to code. A default as plain as `cpus=1` counted as state.

## Fix

Positional defaults that are numbers, strings or `None` are no state (`_has_state` in `_remote.py`). The watch on a function now sees them being replaced, which it had missed.

## Tests

That test is unchanged, and takes 13 s. "a child gets the defaults that its own parent has" in `tests/test_one_process.py` shows the watch. None was replaced.

## Cost

Reasoned, not measured: each call reads one more attribute of each function that has defaults.
