# R142: Workers draw the same numbers from a module's generator, if its task is decorated (open)

Found by a tester, in the review of 2abdb65e.

## How it showed

A module has `GENERATOR = numpy.random.default_rng()` and a function with `@tenure.remote` that draws from it. Every worker draws the same sequence: 8 tasks on two workers gave 4 different numbers. If the function mentions the module's lock, the call raises `TypeError`. The workers also share what each import should make for itself, such as a `mkdtemp` folder.

With `tenure.remote(module.function)` all of these are right, and the guide says that the worker keeps its own locks and generators, decorated or not.

No fault is needed. It breaks M5, M6, F8.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

A decorated function is pickled by value with the globals that it mentions. `Overlay._is_unchanged` (`_globals.py:220`) takes any difference from the worker's import for a change by the caller, so the driver's generator stands in for the worker's.

## Proposed fix

Send a decorated function of an importable module by its name, and leave its globals to the patches, as for an undecorated one. At least leave out the generators, locks and connections that the patches leave out.

## Tests

The cases of R142 in `tests/bugs/open.txt`, from `test_everyday_scripts.py`. `pytest --runxfail tests/bugs -k "draw_different_numbers or its_modules_lock"` runs those and their controls.
