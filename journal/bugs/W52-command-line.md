# W52: pools' workers had no `sys.argv`

## How it showed

A module that read its shock from the command line used its default in an Executor, joblib and Dask. All three standard pools pass `sys.argv` on.

## Cause

Workers had that of their node's fork server.

## Fix

It travels with the directory and the variables (`_surroundings.py`), if it has arguments.

## Tests

"a module that reads the command line" in `tests/test_pools.py`.

## Cost

If the arguments change after `init`, joblib and Dask have other workers than the job's ordinary tasks. The arguments reach the nodes.

## Review

It held in all three pools for empty, undecodable and 200 kB arguments, for ones that changed between runs, and in a pool within a
pool. Ordinary tasks had none: [W152](W152-command-line-of-tasks.md).
