# RB4: An Executor drops writes to a mapped file through a frame or another kind of view (open)

Found by a tester, in the review of fb957a63.

## How it showed

An Executor's call writes to a global frame, `recarray`, masked array or `as_strided` view over a `numpy.memmap`. Nothing raises, and the file is unchanged.

No fault is needed. `ProcessPoolExecutor` writes the file, and with a plain array the Executor raises as promised.

## Cause

Files and lines are those of fb957a63. The cause was read in the code, and not confirmed by a patch.

`writes_to_shared_memory` (`_writable.py:56`) knows only the exact types `ndarray` and `memmap`, and its walk over bases stops at the holder that `as_strided` makes. `_PiecePickler.reducer_override` in `_script.py` copies a frame before its arrays are looked at.

## Fix

Proposed, and not tried. Accept any subclass and follow any `base`. Look at a frame's arrays before copying it. Send those read-only.

## Tests

The cases of RB4 in `tests/bugs/open.txt`, from `test_client_programs.py`. `pytest --runxfail tests/bugs -k "write_to_a_mapped_file_arrives"` runs those and their controls.
