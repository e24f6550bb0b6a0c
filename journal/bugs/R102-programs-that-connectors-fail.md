# R102: the connectors fail three sound programs (open)

Found by a tester of the clients, at e9aff426.

## How it showed

The connectors fail a `multiprocessing.Manager`'s proxy, `bag.groupby` by a key, and a mapped file that is larger than the store.

## Cause

Files and lines are those of e9aff426.

- [calls 11](../finds/calls.md#11-error-sound-programs-that-the-connectors-fail-d30-d31) has the cases and their causes.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 4 cases of R102 in `tests/bugs/open.txt`, from `test_calls_and_pools.py`. `pytest --runxfail tests/bugs -k "managers_dict or grouped_by_a_key or mapped_file_that_is_larger"` runs those and their controls.
