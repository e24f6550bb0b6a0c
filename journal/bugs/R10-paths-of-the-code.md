# R10: a result that has a traceback or a path from `__file__` is refused its rebuild (open)

Found by a tester, in the review of e9aff426.

## How it showed

A result with `traceback.format_exc()` or a path from `__file__` is refused.

## Cause

Files and lines are those of e9aff426.

- [lineage 4](../finds/lineage.md#4-a-result-that-records-a-traceback-or-a-path-from-__file__-is-lost): code is loaded from `<dir or TMPDIR/node-ID>/tenure.code/...`, which is in `co_filename` and `__file__` (`_code/importer.py`, `_point_at_original`).
- [modules 6](../finds/modules.md#6-a-finished-result-that-mentions-a-path-from-__file__-is-lost-with-its-node): `__file__` is `<node's dir>/tenure.code/<digest>/files/...` (_code/unpacked.py, `Unpacked.folder`), and that enters the digest.
- [operating 7](../finds/operating.md#7-a-result-with-tracebackformat_exc-in-it-is-lost-with-its-node-since-the-text-has-the-nodes-folder): python/tenure/_code/guard.py:169 compiles the module with the path of the node's copy as `co_filename`.

## Fix

Such a result is now [doubted](../trusted-results.md), so its owner keeps a copy, and the tester's cases pass. The paths still differ between nodes, so a rebuild is
still refused if that copy is missing too, or if the path was compressed or encoded.

## Tests

The case of R10 in `tests/bugs/open.txt`, from `test_more_lineage.py`. `pytest --runxfail tests/bugs -k "where_a_node_keeps_the_jobs_code or mentions_its_modules_file or text_of_a_traceback_outlasts or encoded_traceback"` runs those and their controls.

## Outcome

Tried. The code of the job's modules was given one file name on every node, and `encoded_traceback` passed. But that name leads to no file. A task that looked for `inspect.getfile` of its function,
as code does that finds its data or its cache that way, was told that it does not exist. That is right today, so it was not kept. A real folder of one name on every node would take a mount namespace.
