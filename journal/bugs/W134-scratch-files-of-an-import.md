# W134: a worker's import gets past the scratch file that stands for the caller's (open)

## How it showed

A module empties and writes a file as it is imported. With a pool of one worker, these had been right:
- The import goes on to append in native code, such as `pyarrow.OSFile`. The file now has those rows twice.
- It maps the file read-only, and a call writes to it. The map does not show that.
- It renames the file, or reads it in native code, and gets the caller's latest contents.
- It writes its process id or a temporary path there, and a call finds the caller's.

## Cause

The fix of [W91](W91-imports-that-no-call-needs.md) gives a worker's import a scratch file. Only Python's `open` knows of it.

## Fix

Imports that mention a database or a subprocess get the real file. That was not extended to maps or process ids: such an import would empty the file again,
and lose the results that calls had put there. W91's fix was kept, since that loss needs only a heading that is written at import.

Three cases are mended. A rename or a removal now happens to the scratch file. Code that mentions `mmap` opens the real file. Arrow's `OSFile` counts as a database does, so such an import
empties the file again.

## What is left

Other native code still appends twice, and reads the caller's contents. It does not go through Python, so the file must either be emptied or not. No contents could be right for
the process id of each of two workers. Since [W200](W200-file-that-an-import-opens.md) all this holds for ordinary tasks too.

## Tests

`makes_what_the_callers_did_of` in `tests/test_sent_state.py` has the three. There `what_travels_is_gone[W134-append]` and `[W134-own]` are expected to fail.

## Cost

That of [W155](W155-file-that-an-argument-names.md).

## Review of the three cases

Their tests fail without the fix. Now that a removal is held back too, a folder that native code fills again had its rows twice: see the review of [W200](W200-file-that-an-import-opens.md).
By reading, an import that uses `OSFile` now empties a closed file of a pool's caller again, which is a case of W91.

## Second review

Two dozen imports that write files were compared with one process. Four kinds of wrong answer were mended: see [W233](W233-what-an-import-reads-back.md). These are left, and had been right in tasks:

- Rows are added twice by `os.open`, by `zipfile` in mode `"a"`, by a library's SQLite, and after `from subprocess import run` or `from sqlite3 import connect`.
- A cleared folder gains a file for each worker, if the import gives that a random name.
- `os.path.getsize` gives the size of the caller's file, so an import that writes a heading into an empty file skips it.
- A file that the import empties, and then writes in native code, is empty when Python reads it.

Giving those imports the real file would let each worker destroy what the driver has written since. `from subprocess import check_output` beside a log is far more common than a command that adds to one.
Doing so only while the file is unchanged would not help either: the first worker's import changes it. So neither was built. The `W134` cases of `reads_back` in `tests/test_files_of_imports.py` are expected to fail.

## Two later attempts, and their review

Emptying any file that is still as the driver's import left it was built. `W134-append` and `W134-own` then passed. But a row that the driver added during a worker's import
was overwritten by the heading, with no error. The first rows of a job come just while its other workers start, so that was undone.

Then `os.open`, `zipfile` and a shell's `>>` were made to add to the scratch file, and `os.stat` to give its size. Those cases passed. They were part of
[a wider fix](W155-file-that-an-argument-names.md#a-wider-fix-and-the-review-that-undid-it) that gave wrong numbers, and were undone with it. The parts that rewrite no command are left to try alone.
Undoing W91's fix would lose rows, which is worse than a repeated row.

## Outcome

Tried, and undone. During a worker's import, `os.stat` gave the size of the scratch file, unless the real file had changed since that began. `W134-size` passed.
But a review showed that an import which adds a heading in native code only if the size is 0 then added it twice, with no error, where it had been right (`adds_once[if it is empty]` in `tests/bugs/test_review_of_imports.py`).

For the rest, the rule itself was deleted: no scratch files, and no refusals. All five `W134` cases passed, and so did W302 and the four cases of W229.
But the driver's rows were then lost, with no error, in the plainest programs: `leaves_the_drivers_rows[open-fixed]` and `[clear the folder-fixed]` had `head 3` for `head first 3`,
and `resets_a_database[a helper]` had an empty table. That is worse and far more common, so the rule stays.

Raising was not built. A worker sees only that the real file has changed during its import, which is also what the driver's first rows look like.
