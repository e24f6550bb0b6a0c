# R142: Workers draw the same numbers from a module's generator, if its task is decorated (open)

Found by a tester, in the review of 2abdb65e.

## How it showed

A module has `GENERATOR = numpy.random.default_rng()` and a function with `@tenure.remote` that draws from it. Every worker draws the same sequence: 8 tasks on two workers gave 4 different numbers. If the function mentions the module's lock, the call raises `TypeError`. The workers also share what each import should make for itself, such as a `mkdtemp` folder.

With `tenure.remote(module.function)` all of these are right, and the guide says that the worker keeps its own locks and generators, decorated or not.

No fault is needed. It breaks M5, M6, F8.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

A decorated function is pickled by value with the globals that it mentions. `Overlay._is_unchanged` (`_globals.py:220`) takes any difference from the worker's import for a change by the caller, so the driver's generator stands in for the worker's.

## Fix

Such a function now goes by its name, as a plain one does (`_decorated.py`), also as an argument or under another decorator. The caller's
changes reach it as patches, and `_heap` looks inside a remote function for that. One that mentions only code still goes by value, so no
worker imports its module for nothing. A copy travels too, for a worker whose import fails or lacks one of the driver's files,
unless it has a lock or a generator.

A module's closure, and a script's function after `from simulation import GENERATOR`, get the worker's generator too, unless the caller has
seeded it or drawn from it.

The overlay of `_globals.py` stays for closures and for the tasks of installed packages. No patch carries the caller's changes to those packages,
so without it they would be dropped silently. There too a generator is the worker's own, but a lock still raises, and a default is still a copy
unless the body mentions it.

## Tests

`draw_different_numbers` and `its_modules_lock` in `test_everyday_scripts.py`. `own_import_has_made` and `by_every_route` in `test_one_object.py`.

## Cost

A decorated task now follows the guide's rules for modules, as a plain one does. So it no longer gets a generator that the driver has assigned
or seeded in its module, nor the driver's value of what each import makes anew, such as a random id.

## Review

Programs were compared with one process and with 2abdb65e: values made at import, seeds, reloads, edits, redefined and swapped tasks, mocks,
changed tables and handles, and tasks as children and as arguments.

**Found and mended.** By name, every decorated task that mentions any data silently got the worker's import instead of the driver's. So it had another
run id, start time, output folder, order of a set and unseeded weights, a file's later contents, and no variable of `__main__`. After a reload it ran
the old code, with a warning. All were right before. Now a task goes by name only if its copy would be wrong: it cannot be copied without a lock
or a generator, it has a cache, or it has an object in a default or a closure. Any other goes by value again, without its unused generators.

`own_import_has_made` expected each worker to have its own `uuid4()`. One process and a forked pool have the driver's, so that case is replaced by
`id_of_the_run` in `test_what_stays_the_drivers.py`. Workers share the driver's `mkdtemp` folder again, as forked ones do.

**Left.** The tasks that still go by name have the cost above, and miss a reload: the `with_a_default` cases and `driver_has_seeded`.
A copy of a seeded generator would be right for one call, but would make all workers draw alike.

## Outcome

A fix for a default that is the task's own, such as `options={}`, was tried and undone. It sent such a task by value, and the `with_a_default` cases passed.
But a task may note in that default that a set-up has run. The note then belonged to a copy, and the set-up's effect to the process, so two right programs became silently wrong:

- A worker that got the task from two callers ran the set-up twice.
- A child that the task reached through a table of tasks got the note, and skipped the set-up.

Both are `notes_in_a_default` in `tests/bugs/test_review_of_endings_and_moves.py`. `keeps_a_default_that_its_module_has_too` and `a_recursive_task` in `tests/bugs/test_remaining_changes.py` guard against two earlier forms.

The seed has no fix. [The two programs of W38](W38-generators-of-modules.md#outcome) were run with a decorated task, with the same results.
