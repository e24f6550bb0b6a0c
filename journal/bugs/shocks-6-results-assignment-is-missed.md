# shocks-6: A task misses what a result's method assigns

A tester of the fixes to values, generators and exit handlers found it at 9b41c703. It is in 0.2.0 too. Its kind is "wrong answer" (model-labelled).

**How it showed.** A task called `scenario.apply()`, which ran `global RATE; RATE += 1`, and then read the old `RATE`.

**The cause.** A shared variable was copied only from the task to the result. Python tells a dict of no assignment to a global, so nothing went the other way.

**The fix.** Where a result's code assigns a global that other code in the task mentions, its entry holds a box (`_values/assignments.py`). An assignment frees the box, and a callback passes the value on at once. If the two copies were unequal, the task raises `StateError`.
A comparison at the task's end was rejected on paper, since it would miss a `with` block that sets the rate back.

**The cost.** Such a result's reads of globals go through a Python method. What it assigns stays for the function's later tasks in that worker, as an argument's assignment does. So a connection that it opens on first use is the task's too, and cannot be sent to a child unless it is `local`. Nothing was timed.

**What is left.** An Executor's call does not share its globals with a result. A result whose code has `eval`, `exec` or a `class` statement gets no box, since those read the entries directly. An assignment also stays the result's own if the task's code assigns that global too, and the two have unequal copies of any variable that both use. It may be a flag that guards such a copy. No fix for these has been tried.

**The tests.** See `tests/values/test_changes_by_results.py`.

**Closed** by [one namespace for the script](../one-namespace-for-the-script.md), which deleted the mechanism above. It gives the right answer.
