# desk-13: A task that seeds, imports and draws is refused

Found by a tester of the clients and connectors. Its kind is other promise (model-labelled). The release was right.

**How it showed.** A module calls `numpy.random.seed(42)`. Each task does so again, for common random numbers, then imports one of the job's modules, and draws. The task in the second worker raised `StateError`. With another seed, or with no import, all are right.

**Promise.** `docs/state.md` allows a draw if the task seeds the generator again first.

**Cause.** At the import, `_note_draws` in `_state/surroundings/seeds.py` finds the generator seeded again but unmoved. It takes that for a task which has set it back, and watches it anew.

**Fix.** A seed before an import in the middle of a task counts as that task's own. See [repeated draws](../repeated-draws.md).

**Test.** `test_a_task_that_gives_the_imports_seed_may_then_import`.
