# shocks-7: A lock hides a shock from a child

A tester of the fixes to values, generators and exit handlers found it at 9b41c703. It is in 0.2.0 too. Its kind is "wrong answer" (model-labelled).

**How it showed.** A child read 1, where one process reads 11.

**The cause.** `puts.that_can_travel` left out the whole global, with no error.

**The fix.** A mark with the global's numbers, strings and arrays travels in its place (`left_out.py`). A task raises `StateError` if it loads a `put` value whose copy has another value at one of those places.

**The cost.** The mark is as large as the global's entries, and the child's function is sent again whenever one changes.

**What is left.** A new entry does not count, and nor does one that was `None`, a boolean, the integer 0 or an empty string at the `put`. Those are also what a connection's flag, count and cache look like, and a child is right without them. No way to tell the two apart has been found or tried.

**The tests.** See the tests of locks in `tests/values/test_shocks_through_other_copies.py`.

**Closed** by [one namespace for the script](../one-namespace-for-the-script.md), which deleted the mechanism above. The child raises, and names the variable.
