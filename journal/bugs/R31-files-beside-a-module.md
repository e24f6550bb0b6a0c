# R31: a worker's import deletes a running task's file

Found by a tester, in the review of e9aff426.

## How it showed

Another worker's first import deletes a running task's file.

## Cause

Files and lines are those of e9aff426.

- [modules 9](../finds/modules.md#9-another-worker-deletes-a-running-tasks-file): _code/unpacked.py:38,130 `_remove_additions`, which the running task's watch does not count as damage.

## Fix

Each job has its own copy of a module on a node, as it had of its `working_dir`, and nothing is removed from it while a worker uses it. Jobs share the archive, so a node still fetches it once.
A file that git ignores and that a task has written anew stays too. A later worker's Python code is refused it, as before.

## Tests

`made_beside_its_module` in `tests/bugs/test_modules.py`. Two cases of `tests/test_code.py` pinned one copy for all jobs, and were replaced:
`fetches_a_module_once_for_all_jobs` now expects one archive, and one copy for each job, and `the_cache_fetches_once` expects those two slots.

## Cost

Each job unpacks and compiles its modules once on each node. What Numba keeps in `__pycache__` there no longer outlasts the job.

## Review

The two replaced tests are as strict about fetching and eviction.
