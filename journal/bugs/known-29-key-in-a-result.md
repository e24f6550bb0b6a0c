# known-29: A key that comes back in a result is not found

It was on the list of known issues of 0.2.0. Its kind is "wrong answer" (model-labelled).

**How it shows.** The script has `LIMITS = {Desk(): 5}`, and a task returns `min(LIMITS)`. The driver's `LIMITS.get` of that gives `None`.

**The cause.** A result is a copy, and such a key equals only itself. Arguments and `put` values [raise instead](../checked-copies.md).

**What is left.** The lookup is a plain dict's, and cannot be seen. Refusing the result would fail a task that returns the best of some global objects, which is common and right.
The driver could be given its own object where the task has not changed the copy. Each result would then have to name the function's objects that it has, also in a rebuild and in a saved run. That has not been tried.

**The test.** See `test_a_table_finds_a_key_that_comes_back_in_a_result`.

**Closed** by [one namespace for the script](../one-namespace-for-the-script.md), which deleted the mechanism above. The task that returns the key raises.
