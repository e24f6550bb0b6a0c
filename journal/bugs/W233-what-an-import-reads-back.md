# W233: a worker's import read back an empty file

## How it showed

In a review of [W200](W200-file-that-an-import-opens.md), these imports had been right, and now gave tasks an empty text or a wrong list, mostly with no error:

- `open(path, "w").write(text)`, and then a reading of that file.
- The removal of a file or a folder, and then making it "if it does not exist".
- The removal of a file that Polars then wrote again, and a reading in Python.
- Clearing a folder, and then listing it.

## Cause

The worker kept every file that it had diverted, so one that the import dropped was not flushed. And a file whose removal was held back still existed, but read as empty.

## Fix

The worker keeps those files weakly. What an import has removed is absent to its `open`, `os.stat`, `os.listdir` and `os.scandir`, until it makes that again or the real file changes.
A SQLite database is not hidden, since the import would find its tables there anyway. What is left is under [W134](W134-scratch-files-of-an-import.md).

## Tests

`reads_back` in `tests/test_files_of_imports.py`. Five of its cases fail without the fix.

## Cost

After such a removal, each `stat` of that import resolves its path. An import that finds its removed file missing, and writes it in native code, overwrites the caller's,
as it did before W200's fix ([W91](W91-imports-that-no-call-needs.md)).

## Review

Somebody else ran 24 imports that remove or empty a file or a folder, in tasks and pools. After `unlink` and `Path.touch`, the import read the driver's contents, with no error: the new time made the file pass for a new one.
`os.utime` now takes it for absent too ("what it has touched"). What native code makes again without writing is [W302](W302-what-native-code-makes-again.md).
Two imports lost the driver's rows, as in W91. One had Polars write the removed file if it was missing, which is the cost above. The other made it again with a command.

A second review kept the rule for `os.utime`. Of eight imports that touch, copy or rename onto a removed file, none was worse than before. `touch(exist_ok=False)` passes for a lock, and loses the driver's rows as it did before (W91).
