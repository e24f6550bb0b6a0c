# ledger-53: a part in which only some items draw cannot be rebuilt

**Found by** a reading of the rules for random numbers.

**How it showed.** Its rebuild was split differently and drew other numbers, so reads raised `NondeterministicTaskError`.

**Cause.** The generators start again only after an item has used them, so an item that follows one which drew nothing has an earlier item's stream.

**Fix.** A first run in which that happens is kept. A rebuild in which it happens runs that item again with its own stream, and starts a stream for every later item. The row also named PyTorch, whose results were already kept because it is native code.

**Test.** `test_a_batch_in_which_only_some_items_draw_survives_its_node`.

**Cost.** Such a part gets a second copy.
