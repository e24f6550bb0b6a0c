# stacks-2: a seeded generator spawns other numbers with NumPy 1

## How it showed

A tester of older libraries found it. Sobol's numbers differed from call to call, though each call had the same generator.

## Cause

NumPy 1 leaves the seed sequence out of a bit generator's pickle.

## Fix

With NumPy 1, the runtime's pickle has it.

## Tests

`a_seeded_generator_spawns_the_same_numbers_in_a_task`. `make test-older` runs it with the older libraries.

## Cost

None was seen.
