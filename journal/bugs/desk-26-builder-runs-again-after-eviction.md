# desk-26: A builder's rows are counted twice after its object was dropped for room

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release has it too.

**How it showed.** Twenty per-worker builders each append their book's flow to a global list. In a second pass over the books, every task counted two flows for one, with no error. With two books they are right.

**Promise.** `_per_worker/cache.py` says that a result must not depend on which worker ran its task. `docs/per-worker.md` allows a builder to change the script's globals.

**Cause.** `_surplus` in `_per_worker/cache.py` drops an object, but what its builder has changed stays in the function's globals. desk-2 reaches the same state in another way.

**Fix.** A builder's changes are taken back before it runs again, even if its object has been dropped. See [what a builder leaves](../what-a-builder-leaves.md), which has the cost.

**Test.** `test_what_a_builder_appends_is_there_once_after_its_object_was_dropped`.
