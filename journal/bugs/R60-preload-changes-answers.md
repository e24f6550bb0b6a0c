# R60: `--preload` changes answers (open)

Found by a tester, in the review of e9aff426.

## How it showed

`--preload` ignores what the script set first, reseeds seeded generators, and changes other jobs.

## Cause

Files and lines are those of e9aff426.

- [operating 3](../finds/operating.md#3-with---preload-tasks-silently-miss-what-the-script-set-before-it-imported-the-module): python/tenure/_worker.py:59 and _preload.py:74 (`match`) restart a worker only for `env_vars` and differing files. The driver's recorded variables, argv and settings are applied around imports (`_environment._load`), and this import has already happened.
- [operating 4](../finds/operating.md#4---preload-reseeds-generators-that-have-a-seed): python/tenure/_preload.py:187-214 notes a generator as unseeded when it is made, and misses a later `setstate` or `.state =`. `reseed` (line 90) then overwrites it.
- [operating 5](../finds/operating.md#5-a-preloaded-modules-import-changes-the-answers-of-jobs-that-never-import-it): _preload.py:171 `_shared_state` checks only threads, files and maps. `restore_environment` runs only for workers that restart.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 6 cases of R60 in `tests/bugs/open.txt`, from `test_operating.py`. `pytest --runxfail tests/bugs -k "test_a_preloaded_module"` runs those and their controls.
