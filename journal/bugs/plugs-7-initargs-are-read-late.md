# plugs-7: a pool read its `initargs` at its first call

## How it showed

A tester of pools and connectors found it. The script cleared a table after making the pool, and the initializer got the empty table.

## Cause

The initializer was pickled with the first call, which suits only `ProcessPoolExecutor`.

## Fix

`Pool` pickles it, and the globals that it can reach, as the pool is made.

## Tests

`plugs_7_`.

## Cost

None is known.
