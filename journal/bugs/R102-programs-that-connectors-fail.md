# R102: the connectors fail three sound programs (open)

Found by a tester of the clients, at e9aff426.

## How it showed

The connectors fail a `multiprocessing.Manager`'s proxy, `bag.groupby` by a key, and a mapped file that is larger than the store.

## Cause

Files and lines are those of e9aff426.

- [calls 11](../finds/calls.md#11-error-sound-programs-that-the-connectors-fail-d30-d31) has the cases and their causes.

## Fix

- A manager's proxy in a pool's call now carries that manager's key (`_writable.py`). The key crosses the network with the call. The manager must still be within the worker's reach.
- `tenure.dask` selects Dask's shuffle with tasks, which takes only functions. It now wraps that shuffle, to turn a key into one (`_dask_operations.py`). So importing it also imports `dask.bag`.

## Tests

They are in `test_calls_and_pools.py`. `pytest --runxfail tests/bugs -k "managers_dict or grouped_by_a_key or mapped_file_that_is_larger"` runs those and their controls.

## Outcome

Tried, for the mapped file. A read-only map was sent by its file's name, as loky does, and `mapped_file_that_is_larger` passed. But a call with a map of 2 MiB, which is right today,
then raised `FileNotFoundError` on a machine that lacks the file. One that has another file of that name would be silently wrong. So it was not kept.

The other two are fixed, as described above.

## Review

Tried: a manager's dict, list, queue, lock and namespace, as arguments and as globals, and bags grouped by a key or a list of keys.

**Open.** A proxy that a manager's dict holds comes from the manager without the key, so using it still raises `AuthenticationError`. The test is `proxy_that_a_managers_dict_holds` in `tests/bugs/test_review_of_globals.py`.

Dask's shuffles part keys that are equal but of other types, such as `1` and `1.0`. They do so for a function too, and in one process.
