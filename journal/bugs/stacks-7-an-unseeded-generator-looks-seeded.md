# stacks-7: an unseeded generator looks seeded

## How it showed

A tester of older libraries found it. With NumPy 1, the first task that drew from the script's unseeded generator raised `StateError`.

## Cause

The copy had another seed sequence, as in stacks-2.

## Fix

That of stacks-2.

## Tests

`each_task_has_its_own_stream_of_the_scripts_unseeded_generator`. `make test-older` runs it with the older libraries.

## Cost

None was seen.
