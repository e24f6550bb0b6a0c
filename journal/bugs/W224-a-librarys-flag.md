# W224: tasks get a library's flag that the script has assigned (partly open)

## How it showed

In a review of [W5g](W5g-changes-that-are-not-seen.md), a script set `tables.is_loaded = False` to make an installed library load its tables again. The library did, and set the flag.
A task then skipped the loading and had an empty table, with no error. It was right before tasks got the script's assignments. We wrote that library for the purpose.

## Cause

The script's source says which places it assigns. What travels is the value that each has now, whoever has set it.

## Fix

A place that the script only ever gives `False` is not sent while it is `True`, since somebody else has set it. Workers then have the library's default, as before W5g's fix.
So it is after a reset to `0`, `None` or another empty constant, if a function of that module tests the place, and sets it to `True` or 1 as it does other work (`_flags_of`).
Without that condition, tasks would miss an option that the script resets and then chooses through the library's function.

A computed reset is still open. `is_loaded = keep` may be meant to make the library skip its loading, and the source does not say which value it had. To watch the assignment itself is left to try.
It would change the class of the library's module. A flag that one function tests and another sets is open too, unless it is reset with `False`.
Sending only the constant that the script assigns would lose `with mpmath.workdps(10)`, and any value that is computed.
W5g's fix stays. A task that ignores `mpmath.mp.dps = 50` is silent too, and far more scripts make a setting than reset a library's flag.

## Tests

"a library's flag that the script has reset" in `tests/test_drivers_surroundings.py`. "Also with 0 or None" is the second fix's. The case `W224` there computes the reset, and is expected to fail.

## Cost

If the script assigns `False`, and then has the library set that option to `True`, tasks miss that, as they did before.
So they do after `0` or `None`, if that function looks like a loader.
