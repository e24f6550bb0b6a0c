# callers-8: pandas, Arrow, Polars and SQLite take the driver's unsent data for none

A tester of the clients and connectors found it at e24b8baa. Its model-labelled kind is "wrong answer".

## How it showed

`pandas.read_parquet("trades")` and `pyarrow.dataset` gave no rows, where the driver finds one. `sqlite3.connect("book.db")` made an empty database on the node and answered from it. A Polars scan of a pattern with a given schema gave no rows, even when the node lacked the folder. `os.listdir`, `shelve` and `open` raise in the same place.

`docs/guide.md` says that a task which needs such a file raises (P39). Its list names the task's own listings, so those of libraries are at the edge, but the numbers are silently wrong.

## Cause

`_on_audit_event` in `_code/unsent/__init__.py` does not call `note_if_missed` for `sqlite3.connect`. It checks a listing only if the job's own Python code makes it. This comes from reading the code.

## Fix

`sqlite3.connect` counts as looking for its file. On a node that lacks the driver's folders, `_code/unsent/libraries.py` wraps the readers of Arrow and Polars, and checks a folder or a pattern as it would the job's own listing. That costs a question to the driver for each such read. A lazy frame that was made in the driver is not checked, and nor is another library's native listing.

## Test

The test is `test_a_library_does_not_take_the_drivers_data_for_none` in `tests/code/test_fallbacks_for_unsent_files.py`.

**Second pass.** A lazy frame from the driver is now checked as it is collected. Both suspicions reproduced. A hook on every native listing was not built: it would not know the pattern, and so would refuse a task that lists its own files.
