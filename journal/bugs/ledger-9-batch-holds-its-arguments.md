# ledger-9: A finished batch holds the handles inside its items

A tester of the core found it. Its kind is "other promise" (model-labelled).

**How it showed.** Plain use: `f.map` is given items that are actors' handles or contain handles, and the program keeps only the batch.
The inputs stay for as long as the batch does. Two actors were still running 33 s later, and 32 MiB of results were still in shared memory. The same calls by `remote` keep nothing.

**The promise.** Items are freed like any other results.

**The cause.** `submit_map` in `python/tenure/_batches/mapping.py` gives the batch `_stored_items`, which are the `put` values of its items. Nothing clears that, and each holds the handles inside it.

**The fix.** A batch does not keep a stored value that has handles inside. The driver keeps it for a few seconds, so a loop of maps still stores it once.

**The test.** See `test_finished_results_do_not_hold_the_handles_among_their_arguments` in `tests/ray_core/test_actors_among_tasks.py`.
