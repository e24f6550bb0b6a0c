# mend-1: with NumPy 1, sound uses of a generator are refused

## How it showed

The fixer of caches found it by running more of the tests with NumPy 1.26.4 and SciPy 1.11.4. Three programs raise `StateError` there, and pass with the newest libraries.

- Each task assigns its own state to a module's seeded `Generator`. The error says that a worker's import does not give the caller's generator.
- Each task resets a module's Sobol engine, and skips to its own place. The error says that the tasks would repeat each other's numbers.
- A task draws from a deep copy of a generator that has no seed.

## Cause

NumPy 1 gives a deep copy of a generator another seed sequence, which explains the last. The first two have not been traced.

## Fix

None yet.

## Tests

`tasks_may_each_assign_a_seeded_generator_a_state`, `their_own_places_in_a_sobol_sequence` and `copies_of_an_unseeded_generator`. `tests/runner/older_libraries.txt` leaves them out of `make test-older`.
