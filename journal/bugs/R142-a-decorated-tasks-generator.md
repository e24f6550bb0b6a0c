# R142: Workers draw the same numbers from a module's generator, if its task is decorated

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
