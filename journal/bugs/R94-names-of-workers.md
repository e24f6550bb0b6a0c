# R94: every worker of a pool was "MainProcess" (open)

Found by a tester of the clients, at e9aff426.

## How it showed

Files that calls named after `multiprocessing.current_process().name` overwrote each other. `parent_process()` was `None`, and `_identity` was empty.

## Cause

Workers are not started by `multiprocessing`, and nothing set these.

## Fix

`_pool.prepare` sets all three, for the Executor, joblib and Dask. The number is 63 random bits, since workers on different nodes, and their replacements, must not share one.
joblib's calls now always go to workers of a group, so that an ordinary task's worker never changes its name.

## Tests

- `test_each_worker_of_a_pool_has_a_process_name_of_its_own` in `tests/bugs/test_calls_and_pools.py`.
- `test_joblibs_workers_are_child_processes_with_names_of_their_own` in `tests/test_executor_calls.py`.

## Cost

- The numbers do not count from 1, so they cannot serve as an index or as the row of a progress bar.
- A job's first `Parallel` starts workers, though ordinary ones are idle.
- Code that a module runs at import only in "MainProcess" no longer runs in a pool's worker, as with `spawn` and loky.

## Review

Tried: pools, managers and loky inside a call, with each start method, and nested `Parallel`s. They work as before.

Left: `numpy.random.seed(current_process()._identity[0])` raises, since it takes 32 bits (`test_a_workers_number_can_seed_numpy` in `tests/bugs/test_queued_calls.py`).
With 31 bits, two of 1,000 workers would share a number in one pool of 4,000.

## Outcome

Tried. With 32 random bits, `number_can_seed_numpy` passed. By calculation, two of 2,000 workers then share a number in about one pool of 2,000, and draw the same paths with no error.
That is worse than an error at the first call, so it was not kept. Numbers that are small and unique would have to come from the driver, which takes a new message.
