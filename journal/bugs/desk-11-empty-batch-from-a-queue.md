# desk-11: `get_nowait_batch` sometimes returns an empty list

Found by a tester of the clients and connectors. Its kind is other promise (model-labelled). The release was right.

**How it showed.** While a task filled a queue with 3,000 items, 99 calls of `get_nowait_batch(2)` returned an empty list. No item was lost. In the release each call returned two items or raised `Empty`.

**Promise.** `docs/actors.md` says that the queue has Ray's methods (P40). That one returns as many items as were asked for, or raises.

**Cause.** `_Items.take` in `util/queue.py` yields once even with no patience, and answers `[]` if the items have come meanwhile, which means "ask again". `get_nowait_batch` returns that answer.

**Test.** `test_a_batch_from_a_queue_that_is_being_filled_is_never_empty`.

**The fix.** A read with no patience answers at once, without yielding.
