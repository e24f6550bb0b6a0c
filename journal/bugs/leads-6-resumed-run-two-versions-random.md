# leads-6: a resumed run had two versions of a random scenario (known-17)

Found by a tester of known leads.

## How it showed

Two desks were priced under two draws of one scenario.

## Cause

It has the cause of resume-7. A generator's state in a variable was not compared either.

## Fix

An unsaved value's digest and each generator's state are compared. A job that mentions an unseeded generator now computes those names again, since no seed cannot be told from another seed.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`one_version_of_a_random_scenario`, in `tests/resuming/`.
