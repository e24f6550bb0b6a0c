# desk-6: Tasks repeat the draws of a module's generator that is not watched

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release has it too.

**How it showed.** A module has `ROOT = default_rng(1)`, and each task draws from `ROOT.spawn(1)[0]`. Three workers gave one number, with no error. So they did for a bare `PCG64`, for a generator behind `functools.cache`, and for one in a `deque`. SciPy's `qmc.Sobol` and a generator in a `threading.local` do the same, and have no test.

**Promise.** `docs/state.md` says that only one task may draw from a generator that an import has seeded, and that another raises.

**Cause.** `Stream._read` in `_state/surroundings/streams.py` leaves out the count of spawned children. `_in_modules` in `seeds.py` lacks `BitGenerator` among its kinds, and does not look into those holders.

**Fix.** The count of spawned children is part of a generator's state. Bit generators, deques and caches are searched, and so is what a task has made on first use. See [repeated draws](../repeated-draws.md).

**Test.** `test_tasks_repeat_no_draws_however_a_module_keeps_its_generator`.
