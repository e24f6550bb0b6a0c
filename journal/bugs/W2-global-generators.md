# W2: a task's seed was ignored (open)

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

## Review

An independent search tried a script's own SciPy distribution, a frozen multivariate one and a seeded random forest, the
last with a node killed. All agreed with one process. A generator that a script imports from its own module did not
(W22).

## PyTorch

Its global generator cannot be sent by name. `torch.manual_seed` returns it, and a script that keeps that for its tasks means its state, which
they get today. So a function keeps its copy, and a task fails if it seeds the worker's generator and draws from a copy that it has not seeded
(`_torch.py`). The cost, by reasoning, is two reads of the generator's state in each task of such a function.

The test is `seeds_pytorch` in `tests/test_remainders.py`. It uses a stand-in with the interface of `torch.Generator`. Seven such programs were also run by hand with PyTorch 2.16 on the CPU, and each gave its value or the error as intended.

The same check now covers a copy in an argument, in a `put` value and in a pool, where the initializer's seed counts too. The test is `in_an_argument_or_in_a_pool`.
Such a task reads the generator's state twice more.

A task may set the very seed which another function has left in its worker. So once a worker has loaded such a copy, it counts the calls of `torch.manual_seed`.
The test is `the_seed_which_pytorch_has_already`, and this was run with the stand-in only.

Still open: the generators of other libraries, which nothing marks as global. `seeds_another_library` is expected to fail. By reasoning, the same seed is also
missed if it is set by the generator's own method, or by a name for `manual_seed` that was imported before the first copy arrived.

## Review of arguments and pools

Eight programs were run before and after, with the stand-in only. A pool's call was refused for what an earlier call had drawn before it raised. That is fixed, with one more read of the state
in each call, and the test is `drew_before_it_raised`. A task that draws from such an argument and only then seeds PyTorch was right, and is now refused: the order cannot be seen.

The old program of the case `W2` is kept, and passes: `default_generator_as_its_argument`.

A second reviewer read the mend for a pool's call that raised, ran its tests, and found no fault.

## A later review

The count of seedings was only read, and its test run with the stand-in. It can only add the error, for a task that both seeds PyTorch and draws from a copy.

It was then run with PyTorch 2.16. Seeding with a copy at hand, `DataLoader`, `torch.compile` and pickling `manual_seed` were right, and a seed that a copy ignores raised twice in a row.
A seed inside `fork_rng` is now refused: see [W303](W303-a-seed-that-is-taken-back.md). A task that has a copy and returns `torch.manual_seed` itself returns the counting wrapper.
