# W200: a task's worker emptied the file that a module opens as it is imported

## How it showed

In the search for neighbours of [W155](W155-file-that-an-argument-names.md). A module had `OUT = open("/shared/out", "w")`, and the script had no arguments.
After the first task, what the driver had written there was zero bytes, with no error.

## Cause

A worker imports the module again. Only pools, and drivers with arguments, protected their files.

## Fix

That of W155, which does not depend on arguments.

## Tests

`driver_that_has_no_arguments` and the `fixed` cases of `leaves_the_drivers_rows` in `tests/test_files_of_imports.py`.

## Cost

As for W155. What is left of [W134](W134-scratch-files-of-an-import.md) now holds for all tasks. Those programs are rare, and this one lost data.

## Review

The fix broke imports that are meant to run in every process. A `flock` on a file opened with `"w"` locked the scratch file, so three workers took the same slot.
A count that was kept under a `FileLock` gave each worker the same number, and a `SoftFileLock` in a named folder was never released. An import that removed a folder or a database,
and filled it again with Arrow or SQLAlchemy, had every row twice. Only the unreleased lock raised an error.

An import that names a lock or such a writer now has the real files, as it had before, and so has any file whose name ends in `.lock`. The test is `has_the_real_files_of`.
Those imports can therefore still empty a file: `no_longer_emptied[W91-lock]`. Other native writers still add twice ([W134](W134-scratch-files-of-an-import.md)), and see
[W229](W229-harmless-writes-of-an-import.md). The fix is kept, since a log or a folder of results that is begun afresh at import is far more common, and lost data.

Numba's cache, `shelve`, `copytree`, a fork during the import, and `open` or `os.remove` kept by a module did no harm.
