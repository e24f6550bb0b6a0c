# W302: an import misses a folder that it has removed and made again in native code (open)

## How it showed

In a review of [W233](W233-what-an-import-reads-back.md). An import called `shutil.rmtree`, and then Arrow's `create_dir`. In a worker `os.path.isdir` was false, with no error. A file that native code had
opened for appending, and not written, raised `FileNotFoundError`. Both were right before W233's fix.

## Cause

The driver's folder is not really removed. It counts as absent until Python makes it again or its time changes, and native code that finds it there changes nothing.

## What was tried

Python sees no trace of that call. W233's fix stays, since far more imports make a folder in Python "if it does not exist".

## Tests

`reads_back[W302]` in `tests/test_files_of_imports.py` is expected to fail.

## Outcome

Tried. A worker's import really removed a folder that was empty, since that destroys no row. `reads_back[W302]` passed. But the driver's folder was then replaced by another, so a descriptor of it
led to a removed folder (`clears_an_empty_folder` in `tests/test_import_guards.py`). So would the driver's current directory, and a write between the removal and the `mkdir` would fail. It was undone.

Deleting the scratch files mends this too, and loses rows: see [W134](W134-scratch-files-of-an-import.md#outcome).
