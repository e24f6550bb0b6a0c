# eddy-6: a seeded task with a scratch file or a child raises at an import

## How it showed

A tester of pools and refusals found it. A task seeds NumPy, uses a temporary file or a child that only computes, and then imports one of the job's modules inside its function. It raises `StateError` in a worker that has already run that function.

It is a regression of d7e1eb41, whose page records this cost in general: 1ee611c8 gave the right values. `Pool.map` raises too. The module was `STEP = 1`, which reads no generator. A task that waits for a child and then bumps what a cache reads also raises now.

## Cause

A worker puts a generator's state back after each import, and NumPy's reports that as a seed. So every module seemed to seed NumPy, and every seeded task was refused at its import. That had only cost a worker for each task, until a refusal after an effect became an error. A temporary file that has gone, and any child, counted as effects.

## Fix

- Only an import that has seeded a global generator, or drawn from one, conflicts with a task's seed. Other seeded tasks now go on in their worker. That also mends an older wrong answer: a module that drew from Python's `random` at its import kept the first task's number for tasks with other seeds.
- A change to the task's copy of the script is no reason to refuse an import.
- A file or a folder of `tempfile`'s is no effect if the task removes it.

**Still open:** a task has changed a setting or a module's variable, has used a child that only computes, and is then refused. It raises, since nothing says what the child has done. To hand it back would silently double a child's rows, which is worse. It cannot be refused before it starts, since only its run shows what it will change.

From reading, an import that only copies a generator's state, and draws nothing, is taken not to depend on the seed.

## Test

`leaves_nothing_behind_may_import_a_module`, `may_set_a_variable_and_import`, `an_import_that_draws_has_its_own_tasks_seed` and `may_write_and_then_import`, in `tests/state/test_refusals_and_effects.py`. The second one's case with a child is expected to fail.

## Cost

A task that seeds Python's `random` needs a fresh worker if it imports a module that draws from that, as it does with NumPy's.
