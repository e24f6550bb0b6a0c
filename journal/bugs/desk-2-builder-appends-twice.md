# desk-2: A builder's rows are counted twice

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release was right.

**How it showed.** Two per-worker builders each append their book's flows to a global list. After one task for each book, a task that was given both returned totals of 10 and 14, for 5 and 7. Later tasks had the doubled totals too.

**Promise.** `docs/per-worker.md` says that each worker calls the builder once, or once for each function (P144).

**Cause.** Since the fix of arrival-7, `_objects_for` in `_per_worker/cache.py` drops the objects that `_built_apart` names. Their builders then run on the function's own globals, which still have their first changes.

**Fix.** A builder's changes are taken back before a task that lacks its object, and before it runs again. See [what a builder leaves](../what-a-builder-leaves.md), which has the cost.

**Test.** `test_what_a_builder_appends_is_there_once`.

**What is left.** Nothing for cached results, which are [checked and undone](../undoing-a-tasks-changes.md). An actor now has [one namespace](../one-namespace-for-the-script.md).
