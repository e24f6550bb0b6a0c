# R110: An Executor drops writes to a mapped file through a frame or another kind of view

Found by a tester, in the review of fb957a63.

## How it showed

An Executor's call writes to a global frame, `recarray`, masked array or `as_strided` view over a `numpy.memmap`. Nothing raises, and the file is unchanged.

No fault is needed. `ProcessPoolExecutor` writes the file, and with a plain array the Executor raises as promised.

## Cause

Files and lines are those of fb957a63.

`writes_to_shared_memory` (`_writable.py:56`) knows only the exact types `ndarray` and `memmap`, and its walk over bases stops at the holder that `as_strided` makes. `_PiecePickler.reducer_override` in `_script.py` copies a frame before its arrays are looked at.

## Fix

`writes_to_shared_memory` accepts any subclass ([R54](R54-dasks-writers.md)), and follows the holder that `as_strided` makes. A global frame over shared memory is not copied
before it is pickled, so its arrays arrive read-only. So does an array of a subclass with attributes.

## Tests

`test_a_calls_write_to_a_mapped_file_arrives_or_raises` in `tests/bugs/test_client_programs.py`.

## Cost

Each frame that the script's state has is pickled once more when it is sent, without copying its arrays of numbers.
