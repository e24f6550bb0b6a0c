# W106: a worker skips a set-up that its driver has done, if it is noted in another form (partly open)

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

In a module, the worker now repeats the set-up whatever the flag's form is: see [W86](W86-effects-that-ran-once.md).

A function of the script is no longer sent again because the driver has called it and it has set its own first attributes, if those are locks, a
process id, or flags of a function that does nothing but set up a library (`_attributes.py`). It must take no arguments, and nothing else may assign them.

If such a mere set-up has a global flag that the script mentions nowhere else, it is sent with that flag's first value, so each worker runs it. That is not done
if the script sets anything else in that library.

**Still open:** any other set-up in the script itself: one that also loads data or calls a helper, or whose attribute is there when the function is sent. Its flag
travels by value, and a worker has no earlier state of the script in which to see that the guard was open. Repeating only a part of it, as for a module, was not
tried: functions with different flags share a worker. Use `functools.cache`, or move the set-up to a module.

## Tests

`test_a_task_has_a_set_up_that_its_driver_has_noted_as_done` has the first three forms. In `tests/test_one_process.py`, "a set-up is noted in its function's
attribute", "a set-up is noted in a global of the script" and "a function keeps its process id, its lock or a setting in an attribute" fail without the fix. `W106-script` there is expected to fail.

## Cost

See W86. By reasoning, each call copies the attributes of a script's function that assigns to any attribute. Each remote function has its own
copy of a script's flag, so one worker may run that set-up more than once, as it does if the driver has not run it.
