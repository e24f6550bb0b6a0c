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

A worker is forked with the preloaded modules only if its driver says that it has imported them all, with the default arithmetic and no library option set, and with no variable
changed to another value than the node's. The modules' public constants must be equal in both processes too (`Preloaded.suits`, and the question `import_variables`). So a module cannot affect a job that does not import it, whatever it does. Any other worker starts afresh.

A module is left out, with a warning, if its import takes random numbers from the system, reads `sys.argv` or the current directory, asks another program, makes a temporary
file, or changes a variable, a setting or a global generator. [The list](../../docs/preloading.md).

Two rules were deleted. No generator is seeded afresh, which also fixes [R84](R84-preloaded-generators-of-one-seed.md). And a module that the driver sends never stands in for a preloaded
copy, since workers repeat much of the driver's history around such an import. That replaces the rule of [R82](R82-preloaded-checkouts-data.md).

## Tests

The cases of `test_a_preloaded_module` in `tests/bugs/test_operating.py`, and `tests/bugs/test_preload_conditions.py`.

In `tests/test_imports.py`, these pinned the old behaviour:

- `test_a_module_that_is_sent_is_kept_if_it_is_the_preloaded_one_exactly` now requires that it is not kept, and has a new name.
- `test_generators_are_as_random_or_as_fixed_as_without_preloading` checks the same draws, and requires the warning in place of a single import.
- That file's driver is pytest, which does not import the nodes' modules. A fixture answers the new question for it, so that the tests still reach the node's own checks.

## Cost

These jobs gain nothing from `--preload`, and each of their workers starts a new interpreter: one that imports only some of the modules, or imports them only in tasks; one that sets a variable
before the imports; one that sends a preloaded module; and one whose copy has another public constant, such as a path. A worker's start on a node that preloads takes one more question to the driver.

## What is left

Nothing observes a program that assigns to one installed module and then imports another that copies the value. Nor an import that records the time or its process id, or takes random numbers in native code.
Comparing constants finds these if the value is in a public variable, as numbers and text or small lists and dictionaries of those. It does not if the value is private or inside an object.
The `private` case of `test_a_change_that_the_jobs_own_import_makes_to_a_library` shows that.

Comparing private variables too was tried. pandas, scikit-learn and joblib have ones that differ in every process, so no job would keep them preloaded.

SciPy draws the examples in its docstrings as it is imported, and that one module's draws are ignored.

## Review

A tester checked which tests still reach a preloaded interpreter, and found one regression that way. No module outside `site-packages` was preloaded any more: the runtime reads `sys.argv` and the directory around
such an import, and the module was blamed for that. Those reads are now ignored. Such a module still gains nothing if its import writes a file, which the runtime looks at first and so takes for an input.

These tests had become weaker, and now assert that their first job has the preloaded module:

- The fixture in `tests/test_imports.py` answered for every driver, so nothing there showed that a real job gains. The tests of a single import, of `tenure up` and of real libraries now have scripts as their drivers. The fixture stays for the node's own checks.
- In that file, the modules of the tests of generators and of a job's variables were left out, as was that of `gets_the_version_that_the_node_has_now[checkout]`.
- The drivers of `test_preloaded_inputs`, `edited_in_place` and `was_reinstalled` did not import the module, and that of `has_the_file_that_it_reads` sent it.

The tests of sent modules, and of generators that take a seed from the system, now pass because a fresh interpreter is used. That is the rule that they check.

## Outcome

Tried. Private variables were compared too. The `private` case passed, and so did `native-private` of [R83](R83-file-read-while-preloading.md#outcome). But no job kept the real libraries preloaded any more
(`real_libraries_stay_preloaded` and `real_libraries_work_in_workers`), so `--preload` would do nothing for them. It was undone. It would not see a value inside an object either.
