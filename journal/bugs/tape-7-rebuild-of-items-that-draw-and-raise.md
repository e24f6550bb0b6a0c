# tape-7: a part whose items draw and raise cannot be rebuilt

**Found by** a tester of promises under faults.

**How it showed.** Its rebuild gave other numbers, so reads raised `NondeterministicTaskError`.

**Cause.** A rebuild runs only the failed items again, and those then drew from an earlier item's stream.

**Fix.** As for [ledger-53](ledger-53-only-some-items-draw.md), an item of a rebuild that has drawn from another's stream runs again with its own.

**Test.** `test_a_part_with_items_that_draw_and_raise_is_rebuilt`.

**Cost.** That item runs once more.
