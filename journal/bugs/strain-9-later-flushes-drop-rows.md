# strain-9: after one error, a worker's flush drops an actor's rows in silence

## How it showed

A tester of limits found it. An actor writes rows to an open text file on a full disk. Only the first call raises. The next 999 calls and `close` succeeded, and 960 of their rows were lost. One plain process raises each time that it loses rows.

## Cause

`_flush_all` in `_worker/open_files.py` swallows every failure of a file after its first, since "the bytes stay in the buffer". That holds only until the buffer is full, and the text layer then drops what it was handing down. The program's own `write` never meets the error, because each flush has emptied that layer. `take_no_more_tasks` protects later tasks, but an actor serves on.

## Fix

`_flush_file` raises whenever a failing file has been given new bytes since its last failure. A call that has written nothing still succeeds.

## Test

`rows_after_the_last_error` in `tests/attempts/test_open_files_on_a_full_disk.py`.

## Cost

None while flushes succeed.
