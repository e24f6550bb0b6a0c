# R42: changes to a module's models are dropped if each has a generator (open)

Found by a tester, in the review of e9aff426.

## How it showed

Changes to a module's models are dropped if each has a generator.

## Cause

Files and lines are those of e9aff426.

- [modules 3](../finds/modules.md#3-changes-to-a-modules-list-of-models-are-dropped-if-each-has-a-generator): _changes.py:455-463. A list that cannot be pickled whole is sent as its length alone; what has no plain `__dict__` gives `None`. The change was seen, and is dropped with no error.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 4 cases of R42 in `tests/bugs/open.txt`, from `test_modules.py`. `pytest --runxfail tests/bugs -k "have_a_generator_each"` runs those and their controls.
