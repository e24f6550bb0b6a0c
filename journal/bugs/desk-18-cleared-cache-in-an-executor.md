# desk-18: An Executor's worker keeps the numbers that the driver has cleared from a cache

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release has it too.

**How it showed.** A function of the script under `functools.cache` returns `100 + RATE`. For each scenario the driver sets `RATE`, clears the cache and submits a call to an Executor. The second call returned 101 for 102, with no error. Tasks, joblib and Dask are right.

**Promise.** `docs/state.md` says that workers repeat the driver's `cache_clear()`, and that an Executor's call has its caller's state or raises (P151).

**Cause.** From reading, `Script.results_of` in `_connectors/script/caller.py` tells a worker only of the cached results that are changeable objects. Clearings are counted only for the functions of modules.

**Fix.** The number of clearings is one more variable of each cached function of the script. A worker empties its copy's cache when that changes. No cost is expected.

**Test.** `test_a_call_has_no_number_that_the_driver_has_cleared_from_a_cache`.
