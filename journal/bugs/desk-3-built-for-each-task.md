# desk-3: Objects whose class counts them are built again for nearly every task

Found by a tester of the clients and connectors. Its kind is other promise (model-labelled). The release was right.

**How it showed.** `Model.__init__` has `Model.made += 1`. Thirty tasks each compared a base model with one of three stressed ones, in one worker. That took 52 builds, and 4 in the release.

**Promise.** `docs/per-worker.md` says that each worker calls the builder once, or once for each function (P144).

**Cause.** `_objects_for` in `_per_worker/cache.py` replaces `use.beside` with the last task's recipes. So `_built_apart` takes each other pair for one that was built apart, and drops both.

**Fix.** An object is kept for each series of earlier builders, and its changes are made again with no build. See [what a builder leaves](../what-a-builder-leaves.md), which has the cost.

**Test.** `test_objects_whose_class_counts_them_are_built_once`.
