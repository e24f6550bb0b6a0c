# W10c: an Executor ignores warning filters and other libraries' settings (open)

## How it showed

After `warnings.simplefilter("error")`, a call that would raise under `ProcessPoolExecutor` returns its value. pandas' options and the caller's `np.random.seed` are not sent either.

## Cause

W10b sends only the settings that it knows.

## Fix

None was built. A worker imports its libraries after its settings are made, so a filter would turn their warnings at import into errors. Make such settings in the initializer.

## Tests

`test_a_known_difference_from_the_standard_pool_is_gone[W10c]` in `tests/test_pools.py` is expected to fail.

## Cost

None.
