# desk-4: A built object holds another function's copy of a global

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release has it too.

**How it showed.** A per-worker model keeps `self.shifts = SHIFTS`. A task bumps `SHIFTS` by the global `SIZE`, prices, and undoes the bump. For sizes of 1, 2 and 3 it gave 101, 100 and 100, with no error. A second function also missed such an object as a key of a global table, and a function that the builder had returned missed its change to a global.

**Promise.** `docs/state.md` says that a call's arguments share the task's globals. `_per_worker/cache.py` says that a result must not depend on which worker ran its task.

**Cause.** `_objects_for` in `_per_worker/cache.py` gives an object to any loaded function whose globals are equal. The object still refers to the first function's copies.

**Fix.** An object that holds a function's copy of a global, or code that reads it, is only for that function. See [what a builder leaves](../what-a-builder-leaves.md), which has the cost.

**Test.** `test_a_built_object_holds_the_tasks_own_global`.
