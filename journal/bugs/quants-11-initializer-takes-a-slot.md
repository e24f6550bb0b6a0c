# quants-11: a pool hangs if its initializer takes a slot from a queue (open)

**Found by** a tester of the clients. It is a regression.

**How it showed.** An `Executor`'s initializer took one of `max_workers` items from a queue. A call filled a module's cache, and the pool hung.

**Cause.** That call's worker is replaced, and the next runs the initializer again.

**The attempt.** In [a patch](../patches/quants-11-pool-keeps-its-workers.patch), a pool with an initializer keeps its workers, as the standard one does. This bug's test passes with it. It was not kept, because one call's shock then reaches later calls with no error. Three calls that add 10, 0 and 0 to a module's rate of 1 return `[11, 11, 11]`, as in 0.2.0, and `[11, 1, 1]` without the patch. A wrong number is worse than a hang.

To keep only those workers whose initializer has taken from a queue was not built. It would bring the same wrong numbers to a program whose queue has items to spare.

**Test.** `test_a_pool_whose_initializer_takes_a_slot_needs_one_for_each_worker`, which is expected to fail.
