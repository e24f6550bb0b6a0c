# W86: a task skips a set-up that the driver has run (open)

## How it showed

A module registers something with a library once, and remembers that in an instance, a list or a dict. The driver runs it, and
then the task skips it. This was right at d808c23.

## Cause

That object has changed, so it travels ([W17](W17-changes-to-modules.md)). The effect inside the library does not.

## Fix

None. Flags that are globals or class attributes are recognised ([W81](W81-state-of-one-process.md)), and so are global sets
([K10](K10-marks-of-one-process.md)). A dict cannot be told from data, and leaving an instance's flag behind would have its loader
fill the driver's table a second time. Use a global flag or `functools.cache`, or do the set-up at import.

## Tests

`test_a_known_difference_in_a_modules_state_is_gone[W86]` is expected to fail.

## Cost

None.
