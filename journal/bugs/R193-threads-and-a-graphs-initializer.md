# R193: a module that a Dask graph imports misses its initializer, if the script mentions threads (open)

Found by the reviewer of [a test that depended on its order](R50-inputs-before-the-set-up.md).

## How it showed

A graph's initializer set an environment variable, and a module that only a function imports read it. Dask's processes gave `5`, and tenure gave `None` with no error.
It took the word `Thread` anywhere in the script, and a change to any module.

## Cause

A pool's worker imports such modules ahead of time, since other threads would see earlier values during a late import (`_imported_by_threads`). It did so before the initializer. A process that is spawned does so after it.

## Review

A fix was tried and reverted. Unless the pool stood for a fork, it made those imports after the initializer and before the first call.

That made right programs silently wrong. If such a module sets an environment variable or the directory, its import overwrote what the initializer had set, even if the graph never used the module.
Dask's processes import it before the initializer if the top of the script does, and otherwise only when a call does.

Left to try: import ahead of time only what the top of the script imports. The other modules then need another way to keep earlier values from threads.

## Tests

`only_a_graph_imports` in `tests/bugs/test_globals_and_values.py` shows the bug. `leaves_its_initializers_work` in `tests/bugs/test_review_of_graph_imports.py` shows what the attempt broke.
