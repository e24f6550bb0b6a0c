# R190: a task's write to a writable `numpy.memmap` was dropped (open)

Found by a reviewer as a lead, and repeated at db4d1e7c.

## How it showed

A `remote` task wrote to a mapped file that it had as a global, an argument or a `put` value. It raised nothing, and the file stayed as it was.

## Cause

NumPy pickles such an array with its contents, and the copy is writable. Only the pools made it read-only.

## Outcome

Fixed. Such a copy now arrives read-only, so the write raises `ValueError` (`_pickling.py`). So does a plain array over shared memory among a task's globals. A map with `mode="c"` stays writable.
The test is `copy_of_a_mapped_file` in `tests/bugs/test_globals_and_values.py`.

## Cost

A task that changed such a copy only for its own use must now call `.copy()` first, as for any array among its arguments.

## Review

**A regression is open.** `numpy.memmap` is writable by default, and some libraries want a writable buffer only to read it. `scipy.signal.sosfilt`, `Rotation.apply` and the `sum` of an unsorted sparse matrix
now raise `ValueError` in a task, and were right before. So does a write to a global array over an `mmap.mmap` with `ACCESS_COPY`, whose access Python does not show.
The test is `has_in_mapped_files` in `tests/bugs/test_review_of_globals.py`.

The fix was kept, since this is an error with a remedy (`mode="c"`), and without it a task's writes are silently lost. Comparing a writable copy after the task has not been tried.
