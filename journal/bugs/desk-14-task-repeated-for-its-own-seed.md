# desk-14: A finished task runs twice if each process has its own seed

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release was right.

**How it showed.** A module calls `random.seed()`, or a set-up calls `numpy.random.seed(os.getpid())`. Tasks ran one after another, and each drew a number and appended a row. The file had 0, 1, 1, 2 and 3, with no fault and no error.

**Promise.** With no fault and default options, a task runs once (P94).

**Cause.** `FirstDraws.answer` in `_state/surroundings/seeds.py` learns that workers differ only once a second worker has drawn. Until then it refuses the first worker's second task at its end, and a fresh worker runs that again.

**Fix.** A worker's later tasks may go on drawing, unless the driver has seeded its generator since. See [repeated draws](../repeated-draws.md).

**Test.** `test_a_task_runs_once_if_each_process_has_its_own_seed`.
