# W5g: some changes to a module do not reach the workers (open)

## How it showed

The script seeds `config.GENERATOR` in place, and an Executor's calls draw from the file's seed.

## Cause

W5b compares plain data only. It does not see inside a library's object (a generator, a frame), an array over 1 MiB, or past 10,000 parts. Nor does it send deletions, values that
cannot be pickled, changes to installed packages, or those made before tenure was imported, during another module's import, or after the pool's first call.

## Fix

None. Pickling every global at each import would run users' code and be slow for all programs. Assign a new object, or make the change in the initializer.

## Tests

`test_a_known_difference_from_the_standard_pool_is_gone[W5g]` in `tests/test_pools.py` is expected to fail.

## Cost

None.
