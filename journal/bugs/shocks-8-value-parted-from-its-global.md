# shocks-8: A value is parted from the global that it holds

A tester of the fixes to values, generators and exit handlers found it at 9b41c703. It came with c8e1f3d1 for a function that mentions no data, where 0.2.0 is right. With other functions, 0.2.0 parts them too. Its kind is "wrong answer" (model-labelled).

**How it showed.** A scenario with `self.market = FX` was `put`, and passed beside a trade. It bumped `self.market`, and read the unshocked `FX`. A test such as `self.ccy is USD` also turned false. Two `put` values show it too, also inside a list.

**The cause.** `Script.of` gives every function one namespace for its arguments. `Script._add` kept one copy of each global, though another value held the copy that it dropped.

**The fix.** The pickle of such a value now names the globals that it holds (`holders.py`). If the task has an equal copy already, the value is loaded with that copy's parts, which are matched by their keys and attributes. Otherwise its own copy replaces an equal one that nothing holds. A later value that holds nothing does not replace it.
Undoing c8e1f3d1 would have brought back builders-1, in which any scenario missed any trade.

**The cost.** Such a value is pickled twice at its `put`, and a task takes two digests of each global that it matches. Nothing was timed.

**What is left.** Of two `put` values of one class, only one stays with the global, as in 0.2.0. Joining them was built, and made two reads of one handle share their parts, so that a bump gave a delta of 0 (`test_two_reads_of_a_holder_are_two_copies`).
From reading, two holders of different classes also stay apart if one holds the part through a set, a library's object or a view of an array, or is itself in the global. There 0.2.0 is right.
A global that the task's own function mentions is never the value's object, as the manual says.

**The tests.** See the tests of holders in `tests/values/test_shocks_through_other_copies.py`.

**Closed** by [one namespace for the script](../one-namespace-for-the-script.md), which deleted the mechanism above. It gives the right answer.
