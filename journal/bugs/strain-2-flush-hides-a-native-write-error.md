# strain-2: a worker's flush hides a full disk from native code, and rows are lost

## How it showed

A tester of limits found it. An actor's native code writes to an open file while its disk is full. The row is lost, and the call, every `fputs` and the final `fclose` all succeed. One plain process keeps the row if room comes back, and otherwise its `fclose` fails.

## Cause

`c_files::flush` in `crates/python/src/worker/c_files.rs` calls `fflush` after each call, and ignores its result. The C library discards its buffer when that fails, so the program's own checks have nothing left to report.

## Fix

`c_files::flush` reports a failed `fflush` of a file on a disk, and the call raises `OSError` with that file's path.

## Test

`no_row_is_lost_without_an_error` in `tests/attempts/test_open_files_on_a_full_disk.py`.

## Cost

A native library's log on a full disk now fails the call that wrote to it.
