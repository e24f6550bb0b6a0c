# W5: a pool's worker merged the script's globals by name (open)

## How it showed

With an initializer, code that loads a table once kept its flag and lost its table, so it priced with no rate. What the initializer did to a dict
was seen through one global, but not through an object, a default argument or a second name. Without an initializer, every call of an
Executor drew the same number from a global generator.

## Cause

Every call brought new copies of all the globals that it used, and the worker chose name by name which to keep. It could tell an assignment,
but not a change in place, and the copies shared nothing with what it had kept.

## Fix

The merging by name, and the saving and restoring of classes around each call, are deleted. A pool's own worker (W4) has one lasting copy of the script's
state, as a forked process has. `_script.py` pickles each variable once, with references to the objects that were pickled before, so an object is
one object by whichever name. That includes the initializer's arguments, slices of arrays, and names imported from the user's modules.

The replacement is longer than what it replaces. A plain snapshot would be short, but calls have always followed a global that the
caller changes between them, and ending that would give such programs stale values silently. So the caller takes a fingerprint of what a call can reach
when it is submitted, and sends again only what has changed. If the worker has changed it too, the worker's value stands, as in a process pool. The call raises
where that would hide an assignment or split an object.

A slice stays a view if its array was sent before it, or is first sent with the same call. Otherwise the array is sent for its sake, if that has at most 16 MiB
and either of them is a global.

Any other slice is a copy until a call uses its array. It is then sent again, as a view. If the worker has written to its copy by then, its calls that use either of them raise `RuntimeError`.

## Still open

Two slices that overlap are separate copies while no call uses their array. Sending every array for the sake of its slice was built, and taken out:
20 calls that read two numbers of an array of 512 MiB took 4.5 s where they take 0.5, and every worker held the whole array. Programs that give each pool a slice of a larger one would run out of memory.

## Tests

In `tests/bugs`: `loads_a_table_once` and `by_whichever_name`. `tests/test_pools.py` compares generators, caches, aliases, views, frames,
classes, decorators, nested pools, SQLite and scikit-learn with `ProcessPoolExecutor`, and tests the two errors. No test was replaced.
`a_slice_that_came_before_its_array` and "a slice that comes before its array in one value" test the later slices.
`test_a_known_difference_from_the_standard_pool_is_gone[W5-slices]` is expected to fail.

## Cost

An Executor without an initializer now keeps state between calls, as the standard one does. A program in which the caller assigns to a global that calls have
changed in place now raises. A large global is stored once, but is still pickled and hashed at each call. Once one call has used a slice's array, every worker that uses the slice holds the array. See W4 for the measurements.

## Review

An independent search. Caches, counters, generators, `np.vectorize`, `singledispatch`, changed modules, names that are looked up at run time, and Dask arrays, frames and bags. It found W5b to W5g. A script's `lru_cache` or `singledispatch` function could not be sent, which is W55.

## Review

Slices in dicts, lists and a frame, with negative and transposed strides, gave what they did before slices were kept as views. So did a slice that calls change while the
caller changes the rest of its array, with a worker killed. On Python 3.13.0, a script's `singledispatchmethod` could not be pickled, because of a cache that it has there.
It is now sent without that cache, and "the decorators of functools work" passes on that version.

## Review of the later slices

Slices of a large array were tried as globals, in a frame, in a dict that calls count in, and beside their array in one object, also after they were reassigned or deleted.
All gave what they gave before. By the code, the new error also comes if the later call reads only another part of the array.
