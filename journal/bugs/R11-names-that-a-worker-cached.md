# R11: results were lost if their worker had cached what it loaded by name

Found by a tester, in the review of e9aff426.

## How it showed

A module loaded another job's pickled handle once, at import or under `functools.cache`. After that job had ended and a node had died, 5 of 6 results raised `OwnerLostError`.

## Cause

Only the task that loaded the name had its result kept. Later tasks used the cached value, and got recipes that could not run again.

## Fix

Loading a name casts doubt on all that the worker returns for the rest of its life, as does any other use of the runtime that is not known to be safe. See [the worker's rule](../trusted-results.md).

## Tests

`had_loaded_before` in `tests/bugs/test_lineage.py`, `had_loaded_earlier` in `test_holding.py`, and `their_worker_had_cached` in `test_attempts.py`.

## Cost

Every later result of that worker is copied to its owner.
