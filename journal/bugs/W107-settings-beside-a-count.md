# W107: a pool's workers disagree on a setting (open)

## How it showed

The script has `SETTINGS = {"paths": 1, "calls": 0}`, and each call counts in it. Between two calls the script sets `paths` to 2. Later
calls gave 1, 2, 1, 2. The standard pool gives 1 throughout, and d808c23 gave 2.

Also, a cache of bounded size that both sides use raised the error of [W92](W92-caches-that-both-fill.md) after a node was killed.

## Cause

A worker that has changed an object keeps its own. One that starts later begins with the caller's newest.

## Fix

None was built. Raising would fail the programs that W92 made work. Giving every new worker the first version would hide the script's change
from calls that only read it, which see it now. Pass such a setting as an argument.

## Tests

`agree_on_a_setting_beside_a_count` in `tests/test_sent_state.py` is expected to fail.

## Cost

None.
