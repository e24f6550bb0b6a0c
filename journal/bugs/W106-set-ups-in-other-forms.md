# W106: a worker skips a set-up that its driver has done, if it is noted in another form (open)

## How it showed

These neighbours of [K10](K10-marks-of-one-process.md) and [W81](W81-state-of-one-process.md) were right at d808c23. In each, the driver has
run a module's set-up of a library, and a task then skips it.

- The flag is 0 or 1, or holds the last setting that was applied.
- A set of what is done is searched in one function, and added to in another.
- The set-up reads a dict of settings that the driver has changed.
- The flag is a global of the script, which has that set-up itself.
- The flag is an attribute of a function. Since [W21b](W21b-constant-defaults.md#review), that is so even if the driver sets it after its first call.

## Cause

Only a boolean, or a set that one function searches and fills, counts as a flag. And a flag travels with any changed object that its
function mentions, since that function may have filled it.

## Fix

None for a flag. Each form looks the same as a setting or a table that must travel. Use `functools.cache`, or do the set-up at import.

A neighbour is fixed. A function of the script is not sent again because the driver has called it, and it has kept a lock or the process id in its
first attributes (`_attributes.py`). It must take no arguments, and nothing else may assign them.

## Tests

The three `W106` cases in `tests/test_sent_state.py` are expected to fail, as are the three in `tests/test_one_process.py`. There, "a function keeps its process id,
its lock or a setting in an attribute" shows what is fixed.

## Cost

By reasoning, each call copies the attributes of a script's function that assigns to any attribute.

## Review

We built two fixes, and undid both. For a module, the worker repeated the set-up: see [W86](W86-effects-that-ran-once.md#review). A function of the script that seemed only to
set up a library was sent with its flag's first value, or without its attribute. An independent review broke six programs that are right without that. Two erased the driver's file.
One registered a name again for each remote function, which raised. One had its counter taken for a flag, and in two the driver had undone the setting.

The rule for attributes first covered any name that is made for one process. Then tasks no longer shared the driver's temporary folder or `f"run-{os.getpid()}"`, and
got an empty `threading.local` where sending it had raised. It now covers only locks and the process id itself. That narrowing was not reviewed.

## A third attempt

We left a boolean flag to the worker where the other changed objects that its function mentions are ones that the script assigns in, and undid that. It mended `W106-settings`.
But with `SETTINGS["path"] = ...` and `if not IS_BEGUN: open(SETTINGS["path"], "w")`, the task erased the driver's rows. That program is right today.
Raising instead refused sound programs: see [W86](W86-effects-that-ran-once.md#a-third-attempt).

To send the numbers that a set-up assigns in a library mended a set-up of the script's, and broke three right programs: see [W86](W86-effects-that-ran-once.md#a-fourth-attempt), which also says what is left to try.

## Outcome

None. Whatever form the note has, [the two libraries of W86](W86-effects-that-ran-once.md#outcome) need opposite answers. That page also has a check that raises, which refused sound programs.
