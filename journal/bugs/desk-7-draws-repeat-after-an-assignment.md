# desk-7: Tasks repeat their draws after the driver assigns a setting

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release has it too.

**How it showed.** A loop sets `model.RATE` and runs one task, which draws from the module's seeded generator. All three tasks gave one number, with no error. One process gives three, and without the assignment the second task raises.

**Promise.** `docs/state.md` says that only one task of a job may draw from a generator that an import has seeded.

**Cause.** `FirstDraws.answer` in `_state/surroundings/seeds.py` keeps its record for each group of set-ups and sent values, so each assignment allows another first draw.

**Fix.** The record is kept by the generator's state and the last set-up that seeded it. See [repeated draws](../repeated-draws.md).

**Test.** `test_tasks_repeat_no_draws_after_the_driver_assigns_a_setting`.
