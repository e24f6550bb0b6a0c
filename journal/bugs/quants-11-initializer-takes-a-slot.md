# quants-11: a pool hangs if its initializer takes a slot from a queue (open)

**Found by** a tester of the clients. It is a regression.

**How it showed.** An `Executor`'s initializer took one of `max_workers` items from a queue. A call filled a module's cache, and the pool hung.

**Cause.** That call's worker is replaced, and the next runs the initializer again.

**A proposed fix.** In [a patch](../patches/quants-11-pool-keeps-its-workers.patch), a pool with an initializer keeps its workers, as the standard one does. Its calls would then see what earlier ones have left in modules.

**Test.** `test_a_pool_whose_initializer_takes_a_slot_needs_one_for_each_worker`, which is expected to fail.
