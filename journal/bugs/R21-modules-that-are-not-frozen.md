# R21: a module in a folder that tasks add was never frozen (open)

Found by a tester, in the review of e9aff426.

## How it showed

A task put `lib` on `sys.path` and imported from it, on a node that sees the driver's folder. After an edit, new workers and rebuilds ran the new text.
A rebuild also imported a module that its first run had found absent. See [lineage 2](../finds/lineage.md#2-a-rebuild-runs-edited-code) and [modules 8](../finds/modules.md#8-a-job-has-two-versions-of-a-module).

## Cause

Only the modules on the driver's own path were frozen, and never an absence.

## Fix

- A file that a worker finds by itself in the job's folders has the text that its first import had (`_code/first_texts.py`). That is by its path, so two folders may have modules of one name.
- Any other such module causes [doubt](../doubted-results.md), so what its worker makes is kept: one outside those folders, an extension, or one that a task has written again.
- An absence from the driver's path is pinned as in [R20](R20-program-at-the-call.md).

## Tests

`first_version_of_a_module`, `one_version_of_a_module` and `first_run_found_absent` in `tests/bugs`, of which 4 cases failed, and `tests/test_pinned_program.py`.

## Cost

A question to the driver for each such module in each worker. A module that a task's *subprocess* writes again in the job's folders keeps its first text, as one beside the script always has.

## Review

An edit in place, and a module that a task writes again or moves into place, were right. The reviewer's cases are in `tests/bugs/test_pinned_programs_and_classes.py`. There were two mends:

- Only the text of a file was pinned, and not whether a worker finds one (`tasks_own_folder_had`). Now any search of a folder that the driver has not on its path causes doubt.
- If the script, or a task's forked process, generates such a module again, later tasks have its first text, where they had the new one before (`generates_again`). That was silent, and is now reported.
  It cannot be told from `one_version_of_a_module`, in which the script also writes the file again and the first text is required. The promise of one version (D24) decides between them.

A task that writes any `.py` file tells the driver first, and so waits while that is paused.

## Review of the doubt for a search

Ordinary jobs are not doubted: not for their own modules, nor for pandas, SciPy, scikit-learn, Dask, joblib or setuptools, nor for a module that adds its own folder, its package's root or a `lib` beside it.
Two things are open, in `tests/bugs/test_small_mends.py`:

- **A regression, in cost only** (`not_all_doubted`). A module adds `"."`, `".."`, `os.getcwd()` or the folder above the job's to `sys.path`, on a node that does not see the driver's folders. That is another folder
  than the driver's, so the next import has all its worker's results copied to the driver, although nothing is found there.
- Mended since: a folder that did not exist yet caused no doubt (`made_after_the_first_run`). Now only those inside the node's copy of the code cause none, which also mends the case `parent`.
