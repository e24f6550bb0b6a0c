# W320: a worker's import reset the database that the command line names

## How it showed

A module reset `sys.argv[1]` as it was imported, with a helper's `drop table` or with `to_sql(if_exists="replace")`. After the first task the driver's rows were gone, with no error.
SQLAlchemy's `drop_all` did the same. Before [W152](W152-command-line-of-tasks.md) the task failed for want of the argument, and the rows survived.

## Cause

[W155](W155-file-that-an-argument-names.md) refuses an import with a named database only if the module's own source has `drop table` or `delete from`, so that `create table if not exists` works.
Here the statement was in other code.

## Fix

During a worker's import, a connection to a named database has an authorizer (`_databases.py`). If a statement would drop a table or delete rows, the worker asks whether the driver has imported
that module and has the very same file. If so the statement is denied, and the import raises `ImportError`, even if it has caught SQLite's error. The argument may be a `file:` or `sqlite:///` URI.
The authorizer is removed when the import ends, so tasks may do as they like. No file is copied or restored.

## Tests

`resets_a_database`, `with_a_named_database_may` and `a_task_may_reset` in `tests/test_files_of_imports.py`. SQLAlchemy and a pool were run by hand. So was `shelve.open(path, "n")` on `dbm.dumb`, which kept its entries.

## Cost

A worker with arguments imports `sqlite3` (5 ms, once), and wraps `connect` and the start of threads during imports of the job's modules. Once an import has connected to a named database, each later one looks through the
collector's objects for that connection. That took 7 ms in a bare worker, 29 ms with pandas, and 0.3 s with two million objects (one run each, on a busy machine). An import that rebuilds a table there with the same rows is now refused, as in [W229](W229-harmless-writes-of-an-import.md).

## What is left

See [W155](W155-file-that-an-argument-names.md#what-is-left). A database at a fixed path is still reset, which is [W91](W91-imports-that-no-call-needs.md).
Two kinds of connection are not watched, and may still reset it: one with `check_same_thread=False`, as SQLAlchemy's are, once the worker has a second thread (`W155-threads`), and one that has a callback already (`W155-callback`).
A fix is left to try: an authorizer in native code would need no interpreter lock.

## Review

Eighteen programs were compared with one process and with the code before the fix. Three faults of the fix were mended by narrowing it, each with a test that failed first:

- **A deadlock.** Threads that shared a connection during an import hung the worker: one held SQLite's lock and waited for the interpreter's, to call the authorizer. Another thread's own `delete` was also refused.
  Such a connection is now watched only while there is one thread.
- **A wrong value.** The program's own authorizer was replaced and then removed, if a `factory` or a task had set it, so a masked column was read. A connection that has a callback is now left alone.
- With a stub for `sqlite3` in `sys.modules`, each later import raised `KeyError`.

False refusals stay: a `delete` that matches no row, and `insert or replace` in a full-text table or under a cascading foreign key. SQLite asks before it knows the rows. They are clear errors, and the old bug lost rows silently,
so they are in [W229](W229-harmless-writes-of-an-import.md)'s row (`write_the_same_again_to_a_database`).
These were right: reading full-text tables, `vacuum`, `analyze`, a cursor that is open across an import, a patched `connect`, its identity afterwards, and `sqlite3` made unimportable.
