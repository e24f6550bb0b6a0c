# desk-25: An item's closure is parted from the argument that it shares

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release has it too.

**How it showed.** The items of a batch are closures over a market, which is also a fixed argument. Each call bumps the market and calls its item. Both gave 1 for 2, with no error. With a `partial` in place of the closure, `map` raises as it should.

**Promise.** `docs/batches.md` says that `map` raises `StateError` if an item shares a changeable object with the call's other arguments (P139).

**Cause.** `check_apart` in `_batches/columns.py` uses `reach.objects_in`, which does not look into closures.

**Fix.** `_batches/together.py` follows closures and defaults, and also finds strided arrays over one memory. Each item is then a task of its own, with all its arguments from one pickle. To raise would have broken the programs that only read the shared object. Such a batch is at least as slow as single calls. That cost was not timed.

**Test.** `test_an_item_that_shares_a_fixed_argument_is_right_or_refused`.
