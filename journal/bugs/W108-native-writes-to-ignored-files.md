# W108: native code cannot write over a package's file that git ignores (open)

## How it showed

The driver has such a file, and a task writes it anew with SQLite, Polars or a subprocess, or opens it with `"a+"` or by its resolved path.
That raises, or the next read does. All worked at d808c23.

Threads that opened one for appending at once raised `FileNotFoundError`. **That is fixed.**

## Cause

[W84](W84-writes-to-ignored-files.md) replaces the placeholder in an audit hook, which native code does not run. The threads all used one
temporary name.

## Fix

The placeholder is replaced under a lock (`_code/unsent.py`). No fix was built for native code, whose writes cannot be told from the reads
that the placeholder is there to refuse. Remove the file in the task first, or write outside the package.

## Tests

`append_to_a_file_that_git_ignores_at_once` in `tests/test_sent_state.py`. `native_code_may_write` is expected to fail.

## Cost

None.

## Review

An independent attack found that a task hung if it held `flock` on the folder itself. The wait for that lock now ends after 5 s, which such a task
pays once for each file. The test is `has_locked_a_folder`.
