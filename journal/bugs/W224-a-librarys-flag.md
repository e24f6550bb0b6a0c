# W224: tasks get a library's flag that the script has assigned (partly open)

## How it showed

In a review of [W5g](W5g-changes-that-are-not-seen.md), a script set `tables.is_loaded = False` to make an installed library load its tables again. The library did, and set the flag.
A task then skipped the loading and had an empty table, with no error. It was right before tasks got the script's assignments. We wrote that library for the purpose.

## Cause

The script's source says which places it assigns. What travels is the value that each has now, whoever has set it.

## Fix

A place that the script only ever gives `False` is not sent while it is `True`, since somebody else has set it. Workers then have the library's default, as before W5g's fix.
A reset to `0`, `None` or a computed value is still open. Sending only the constant that the script assigns would lose `with mpmath.workdps(10)`, and any value that is computed.
One more rule was built and taken out: see the review. To watch the assignment itself is left to try. It would tell who has set the value, but not whether that is a flag or an option.
W5g's fix stays. A task that ignores `mpmath.mp.dps = 50` is silent too, and far more scripts make a setting than reset a library's flag.

## Tests

"a library's flag that the script has reset" in `tests/test_drivers_surroundings.py`. The case `W224` there resets it with `0`, and is expected to fail.

## Cost

If the script assigns `False`, and then has the library set that option to `True`, tasks miss that, as they did before W5g's fix. That is a regression of this rule (`W224-option`, expected to fail).
The source of the script looks the same in both programs, so deleting the rule would bring back the empty table. No narrower rule was built.

## Review

The rule left a place behind after a reset to `0` or `None` too, if a function of its module tests it, and sets it to `True` or 1 as it does other work. `W224` passed.
But an option's setter has the same shape: `if not antithetic: antithetic = True; paths.clear()`. After `lib.antithetic = None` and a call of that setter, tasks and a pool's calls
computed without the option, with no error. So did tasks when a function of the script set it to 1. Both programs are right without the rule, and seem no rarer than the bug, so it was undone.
"An option that was reset" in `tests/test_drivers_surroundings.py` is a guard, which fails with the rule.

## Outcome

None. [The two libraries of W86](W86-effects-that-ran-once.md#outcome) were also run as an installed package whose flag the script resets to 0. With the driver's value of the flag the first is wrong, and without it the worker would empty the second's report.
For `W224-option`, the review has the rule that was tried.
