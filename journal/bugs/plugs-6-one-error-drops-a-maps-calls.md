# plugs-6 and reports-2: one error dropped the other calls of `Pool.map`

## How it showed

A tester of pools and connectors found it. After `close` and `join`, 2 of the other 39 files had been written.

## Cause

`Pool.map` used `Executor.map`, which cancels the rest at an error.

## Fix

The standard `MapResult` gathers the chunks, and nothing cancels any.

## Tests

`plugs_6_`, `a_map_runs_its_other_chunks`.

## Cost

The error comes only once all the chunks have ended, as in the standard pool.
