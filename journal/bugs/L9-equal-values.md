# L9: equal values were refused as nondeterministic

## How it showed

A rebuild raised `NondeterministicTaskError` for a Polars sum, a returned exception, a module's named tuple, and a list
made from a set with `None` in its tuples. The platform of a rebuild's child is [a separate cause](L9-platform-of-a-child.md).

## Cause

- Polars adds in an order that follows its number of threads, which was the machine's number of cores.
- Importing Dask changes how every exception is pickled.
- A class that cannot be found by its name counted as the task's own, unless the worker had pickled it before.
- Python 3.11 hashes `None` by its address.

## Fix

- Workers start with `POLARS_MAX_THREADS=1`, and any other value is part of the platform.
- Every pickler ignores the reducer that Dask registers.
- Every pickler gives a class its id in the same way (see W14). The docstring of a task's own dataclass, which shows
  the addresses of its defaults, is left out of the digest.
- On Python 3.11 the fork server gives `None` the constant hash of later versions as it starts, and refills the dicts
  and sets that exist by then (`_none_hash.py`). Address randomisation stays on. A dict that only an extension's C code
  refers to cannot be found, which matters only if `sitecustomize` loads that extension and the dict has such a key.

## Tests

`test_polars_sum_is_rebuilt_where_machines_have_different_numbers_of_cores`,
`test_rebuild_does_not_depend_on_what_the_first_worker_had_run_before` and `test_task_that_walks_a_set_with_none_in_it_is_rebuilt`.
Also `test_tables_still_find_none_once_its_hash_is_fixed`, and "results do not depend on what was imported before" in
`tests/test_one_process.py`.

## Cost

Polars uses one thread in a task, unless the node or `env_vars` says otherwise. On Python 3.11 a fork server, and a worker that
restarts for `env_vars`, takes about 30 ms more CPU to start (measured).

## Review

An independent search read the change of the hash, and tried `None` in constants, `typing` and pandas. It found only
that `None.__hash__()`, called by name, still gives the address.

A second review had nine values rebuilt on a node with fewer cores, whose worker had not imported Dask. Eight were accepted: a Polars
`std`, sets of dataclasses and of frozensets with `None`, a chained exception, an exception group, and a task's own named tuple,
dataclass and enum. The sum of an eager `group_by` was refused, rightly: Polars 2.2 gave nine different values in 25 runs by itself, on
one thread.
The guide said that `engine="in-memory"` avoids that. It gave 11 values in 20 runs, so the guide has been corrected.
