# stacks-7: an unseeded generator looks seeded

## How it showed

A tester of older libraries and certificates found it. With NumPy 1, the first task that draws from the script's unseeded generator raises `StateError`.

## Cause

NumPy 1 leaves the seed sequence out of a generator's pickle, so the copy looks seeded.

## Fix

None has been built yet.

## Tests

`scripts_unseeded_generator`, with older libraries.
