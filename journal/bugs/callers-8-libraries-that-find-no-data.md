# callers-8: pandas, Arrow, Polars and SQLite take the driver's unsent data for none (open)

A tester of the clients and connectors found it at e24b8baa. Its model-labelled kind is "wrong answer".

## How it showed

`pandas.read_parquet("trades")` and `pyarrow.dataset` gave no rows, where the driver finds one. `sqlite3.connect("book.db")` made an empty database on the node and answered from it. A Polars scan of a pattern with a given schema gave no rows, even when the node lacked the folder. `os.listdir`, `shelve` and `open` raise in the same place.

`docs/guide.md` says that a task which needs such a file raises (P39). Its list names the task's own listings, so those of libraries are at the edge, but the numbers are silently wrong.

## Cause

`_on_audit_event` in `_code/unsent/__init__.py` does not call `note_if_missed` for `sqlite3.connect`. It checks a listing only if the job's own Python code makes it. This comes from reading the code.

## Proposed fix

Note a missed file at `sqlite3.connect`. For native listings, watch the node's folders that stand for the driver's, or wrap the readers of Arrow and Polars.

Until then, send the data with `working_dir`.

## Test

The test is `test_a_library_does_not_take_the_drivers_data_for_none` in `tests/code/test_fallbacks_for_unsent_files.py`.
