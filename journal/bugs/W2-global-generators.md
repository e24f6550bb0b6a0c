# W2: a task's seed was ignored

## How it showed

After `from scipy.stats import norm` or `from random import gauss`, a task that called `np.random.seed` or `random.seed`
drew numbers that did not follow its seed. Every call of an Executor drew the same one.

## Cause

Those names refer to the library's global generator, so the function's pickle had a copy of the driver's. The task seeded
the worker's generator and drew from the copy. Only the pickler of results knew to leave a global generator behind.

## Fix

Every pickler now sends the global generators of `random` and NumPy, and NumPy's bit generator, by name
(`_pickling.py`). That covers functions, arguments, `put` values, exceptions and the calls of pools. A generator that the
program made still travels with its state.

## Tests

`test_task_that_seeds_the_global_generator_draws_from_it`. In `tests/test_one_process.py`, "global generators, by any
route" (frozen distributions, class attributes, arguments, `put`, scikit-learn, pandas, and a node killed) and "a
generator of the program's own keeps its state".

## Cost

A seed that only the driver sets no longer reaches a task through such a name. It never did through `np.random.normal()`.
The global generators of other libraries, such as PyTorch's, are not recognised.
