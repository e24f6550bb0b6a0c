# stacks-3: a shock misses a global that shares its memory, before pandas 3

## How it showed

A tester of older libraries found it. A task read 3.0 where a fork reads 5.0.

## Cause

The search for arrays that share memory did not enter frames, and frames were given columns of their own.

## Fix

Where pandas does not copy on write, the frames among a function's globals keep their views.

## Tests

`a_shock_reaches_the_global_that_shares_its_memory`. `make test-older` runs it with the older libraries.

## Cost

Such a function is pickled twice.
