# W10c: an Executor ignored warning filters and other libraries' settings

## How it showed

After `warnings.simplefilter("error")`, a call that would raise under `ProcessPoolExecutor` returned its value. pandas' options and the caller's `np.random.seed` were not sent either.

## Cause

W10b sent only four settings.

## Fix

It also sends the warning filters if any raises, the locale, the umask, pandas' options, SciPy's error modes and NumPy's options for printing. Warnings are ignored while a
worker imports, since a fork would have its libraries already. With `max_workers=1` the worker goes on from the program's `np.random.seed`. Wider pools
do not, on purpose: their workers would all draw the same numbers. Settings of other libraries belong to W5g.

## Tests

"warnings are errors in the workers too" and "so are the seed of NumPy" in `tests/test_pools.py`.

## Cost

None.

## Review

No setting leaked between pools, and filters for the script's own categories held. Settings reached imports that the caller had made earlier: see W94.
