# stacks-16: the chart adds its default pool

## How it showed

A tester of older libraries and certificates found it. The chart makes its default pool `main` beside the pools that the values name, and refuses `idleExit` for that pool.

## Cause

Helm merges maps, and `values.yaml` has a default pool.

## Fix

None has been built yet.

## Tests

`only_the_pools_that_the_values_name`, `may_have_idle_exit_instead_of_replicas`.
