# W106: a worker skips a set-up that its driver has done, if it is noted in another form (open)

## How it showed

These neighbours of [K10](K10-marks-of-one-process.md) and [W81](W81-state-of-one-process.md) were right at d808c23. In each, the driver has
run a module's set-up of a library, and a task then skips it.

- The flag is 0 or 1, or holds the last setting that was applied.
- A set of what is done is searched in one function, and added to in another.
- The set-up reads a dict of settings that the driver has changed.
- The flag is an attribute of a function. Since [W21b](W21b-constant-defaults.md#review), that is so even if the driver sets it after its first call.

## Cause

Only a boolean, or a set that one function searches and fills, counts as a flag. And a flag travels with any changed object that its
function mentions, since that function may have filled it.

## Fix

None was built. Each form looks the same as a setting or a table that must travel. Use `functools.cache`, or do the set-up at import.

## Tests

The three `W106` cases in `tests/test_sent_state.py` are expected to fail, as is the one in `tests/test_one_process.py`.

## Cost

None.
