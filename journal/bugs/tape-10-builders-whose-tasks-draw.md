# tape-10: workers build different objects if the builder's tasks draw

**Found by** a tester of promises under faults.

**How it showed.** The items of one batch saw two or three different objects behind one per-worker handle, with no error.

**Cause.** A builder's own streams followed from its recipe, but its tasks' lineages followed from whichever task had caused the build.

**Fix.** The tasks that a builder's thread submits take their lineages from its recipe.

**Test.** `test_every_worker_builds_the_same_object`.

**Cost.** None. Tasks that the builder's other threads submit still differ from worker to worker.
