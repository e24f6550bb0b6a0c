# traders-9: A column of trades is refused beside their curve

A tester of the clients and connectors found it at 0b8efb89. 0.2.0 is right. Its kind is "error in a sound program" (model-labelled).

**How it showed.** `price.map(frame.trade.values, curve=curve)` raised, where each trade has that curve. `docs/batches.md` had this rule in 0.2.0, but only lists were checked, and the changelog has no step for arrays.

**The cause.** `read` in `_batches/columns.py` turns such an array into a list, which `together.do_arguments_share` refused.

**The fix.** If the items came as an array of objects, each runs as a task of its own, with all its arguments from one pickle.

**The cost.** Such a batch is as slow as single calls. Nothing was timed.

**The test.** See `test_a_column_of_trades_is_mapped_with_their_curve`.
