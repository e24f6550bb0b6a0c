# R73: eight more ways to lose a result, which a first rule for keeping missed

Found by a tester, in the review of e9aff426.

## How it showed

Each lost a finished result when one node was killed.

| The result had | Why its rebuild failed |
|---|---|
| A traceback inside a frame, an array, bytes or a short string | It has the node's code folder, outside any pickle |
| A new instance whose `cached_property` a memo had or had not skipped | The cache is pickled |
| A preloaded module's constant, or an instance in a registry (two cases) | The same |
| A child's error or unverified value that an earlier task had cached | The rebuild asks again, and gets another |
| A module that lists its folder at import | The driver has since written there |
| An unverified value whose handle was inside its input | That value was rebuilt as another |
| A module's constant, after many dropped matrices | Their copies could use up the room for keeping it |

## Cause

The first rule counted a class's instances, searched only the pickle for paths, and forgot a task's use of the runtime when the task ended.

## Fix

[The worker's rule](../trusted-results.md) judges a class by its structure, searches all of a value's bytes, and keeps doubt for the worker's life. The last two rows are the owner's part: it follows handles inside inputs
(`owner/doubted.rs`), and gives up the copies of dropped values (`owner/precautions.rs`).

## Tests

All of `tests/bugs/test_more_lineage.py` but its last test, and `test_a_path_in_the_nodes_code_folder_is_kept_though_it_is_pickled_in_parts` in `tests/test_trust.py`.

## Cost

The search for the folder takes about 1 ms for each 10 MB, except in a bare array of numbers.
