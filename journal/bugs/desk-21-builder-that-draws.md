# desk-21: A builder that draws its scenarios is refused in the second worker

Found by a tester of the clients and connectors. Its kind is other promise (model-labelled). The release was right.

**How it showed.** A per-worker builder draws one set of scenarios from its module's seeded generator, and no task draws. The task in the second worker raised `StateError`. In the release every worker had the scenarios of one process.

**Promise.** `docs/per-worker.md` says that the handle arrives as `builder(*args)` in each worker (P144). Those draws are meant to repeat, though `docs/state.md` can be read to refuse them.

**Cause.** `confirm` in `_state/surroundings/seeds.py` counts a builder's draws as those of the task that happened to build the object.

**Fix.** A builder draws in the name of its recipe. See [repeated draws](../repeated-draws.md).

**Test.** `test_each_worker_may_build_the_same_scenarios`.
