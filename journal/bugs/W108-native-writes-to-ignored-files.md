# W108: native code cannot write over a package's file that git ignores (open)

## How it showed

The driver has such a file, and a task writes it anew with SQLite, Polars or a subprocess, or opens it with `"a+"` or by its resolved path.
That raises, or the next read does. All worked at d808c23.

Threads that opened one for appending at once raised `FileNotFoundError`. **That is fixed.**

## Cause

[W84](W84-writes-to-ignored-files.md) replaces the placeholder in an audit hook, which native code does not run. The threads all used one
temporary name.

## Fix

The placeholder is replaced under a lock (`_code/unsent.py`). `os.lstat` now shows it as a plain file, so a resolved path stays in the package,
and Python can write there. SQLite and `"a+"` read what the file has, so an error is right for them: at d808c23 they silently began without the driver's data.

What is left is native code that empties the file first. It needs something at that path which any process can empty and write, and none can read. These were weighed:

- No file, or a link to none. A reader then takes the file for absent, which is the wrong answer of [W12](W12-vanishing-package-data.md).
- A file of our own with mode 0200. Root reads it as empty, and no other user could read back what native code has written.
- A named pipe or a socket. It is no regular file, which is the wrong answer of [W15](W15-ignored-data-files.md).
- Sending the file, which may be a secret.
- Intercepting `open` in every process, by a file system of our own or a filter of system calls. That needs privileges, or takes them from the task's subprocesses.

So the error stays, since those wrong answers are worse. Remove the file in the task first, or write outside the package.

## Tests

`append_to_a_file_that_git_ignores_at_once` and `by_its_resolved_path` in `tests/test_sent_state.py`. `native_code_may_write` is expected to fail.

## Cost

None.

## Review

An independent attack found that a task hung if it held `flock` on the folder itself. The wait for that lock now ends after 5 s, which such a task
pays once for each file. The test is `has_locked_a_folder`.

## Review of resolved paths

pandas could not write to such a file's resolved path before, and now can. One program has become an error: `tarfile` now tries to read the file when it packs the package's folder.
It used to store a link in place of the data, so the error stays.

A second review agreed. `may_pack_its_package` shows the error, and is expected to fail under [W15](W15-ignored-data-files.md).

## An attempt with a link to no file

This was tried outside the runtime, on a folder with one real file and one such link. Polars wrote through the link, and raised when it read it. But `pyarrow.dataset` counted
the rows of the one file with no error, and `test -f` was false. So it trades this error for a wrong number, and was not used.
