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

## Tests

The four cases `what_travels_is_gone[W134-…]` in `tests/test_sent_state.py` are expected to fail.
