# R42: changes to a module's models were dropped if each had a generator

Found by a tester, in the review of e9aff426. Tasks had the volatilities that the import gave, with no error.

## Cause

A value that could not be pickled whole was sent in parts only if it was a dict or had just a `__dict__`. Of a list only the length was sent.

## Fix

[Patches](R41-routes-to-a-modules-setting.md#fix). A changed model refers to the worker's own generator, which is found by its holder's position and plain attributes.
A collection that still cannot be sent raises when a task uses it.

## Tests

`have_a_generator_each` in `tests/bugs/test_modules.py`, and `cannot_travel_raises` and "generators stay with their models" in `tests/test_patches.py`.

## Cost

That of R41.
