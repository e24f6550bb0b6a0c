# docket-10: A lost attempt's finished child left its call to run among the retry's

A tester of the core found it.

**How it showed.** A child returned while its call waited for an argument, and its parent's worker crashed. A total came to 200 for 100.

**The cause.** Only an attempt's own calls were cancelled with it.

**The fix.** A child that ends with calls held up reports them to its parent's attempt, which treats them as its own.
That attempt's node passes the list on to the parent's owner. If the node is lost, the owner withdraws those calls as it sends the next ordinary attempt, whose calls follow any that remain.

**What is left.** From reading, the list is lost if the parent's node dies before it has passed it on, or if the parent's owner dies too. It is not kept for a parent that has ended before its child.

**The test.** See `tests/ray_core/test_calls_of_finished_children.py`.
