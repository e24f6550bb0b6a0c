# R45: an assignment in a library does not travel from a notebook or an alias

Found by a tester, in the review of e9aff426.

## How it showed

The guide's own `mpmath.mp.dps = 50` does not travel from a notebook or an alias. A cancel makes a worker skip `cache_clear()`.

## Cause

Files and lines are those of e9aff426.

- [client 5](../finds/client.md#5-a-notebooks-mpmathmpdps--50-does-not-reach-tasks): _library_values.py:57 parses only `__main__.__file__`; :139 follows only names that an import spells out. W5g and W170 exclude only functions other than `main`. Fix: use `_sources._sources_of_the_script`, and resolve the root name through the live globals. Tests: test_task_has_what_a_notebook_has_assigned_in_a_library, test_task_has_what_the_script_has_assigned_in_a_library.
- [client 7](../finds/client.md#7-a-cancel-makes-a-worker-skip-the-drivers-cache_clear): _caches.py:52 notes the clearing before doing it. `_call_settings.enter` and `_library_options.apply` set their flags first too. Fix: hold interrupts back while the function's first steps load, as for imports. Test: test_worker_repeats_a_cache_clear_though_a_task_was_cancelled.

## Fix

The second half is fixed with [R18](R18-interrupted-worker.md): the worker runs no more tasks.

For the first, assignments are now looked for in every cell that a notebook has run, and in a script under a profiler. They are followed through an alias and through `import *`.
The value that is sent is always the library's present one, so a name that is taken wrongly costs only a worker.
A script that is read from standard input has no source, so it is still as in [W5g](W5g-changes-that-are-not-seen.md).

The cost: a notebook's first call after each cell parses all its cells again.

## Tests

They are in `test_client.py`. `pytest tests/bugs -k "has_assigned_in_a_library or repeats_a_cache_clear"` runs those and their controls.

## Review

Under `ipython job.py` and `%run -i`, the file's assignments no longer travelled, since only the cells were read. That was a regression, and now the file is read too.

An annotated alias has been mended since. Two more were found: an alias whose name was bound to another part of a library before, and a star import of a library that is first imported after a call.
A name had only one meaning in `_assigned_by`, and its result was cached. The tests are `file_that_ipython_runs` and `through_an_alias`, in `tests/bugs/test_waits_and_drains.py`.

## Outcome

Fixed. An assignment now counts for the latest binding of its name before it, as well as for the first. The script is read again once the module of a star import has been imported, or has gained names.
Both cases of `through_an_alias` pass. A call of a script with a star import costs one more look at that module's size.

## Review of the outcome

Tried: aliases that are bound again at the top level and in `main`, a late star import that hides an earlier name, and a starred module that gains names. Nothing was found.
