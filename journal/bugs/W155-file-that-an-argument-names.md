# W155: a worker emptied the file that the driver's command line names

## How it showed

A module opened `--out` for writing as it was imported, as `argparse.FileType("w")` does. After the first task, what the driver had
written there was zero bytes, with no error.

## Cause

Since [W152](W152-command-line-of-tasks.md) a worker has the driver's arguments, and it imports the module again.

## Fix

The first fix sent a list of the driver's files at `init` and with each module. It missed a `working_dir`, and every way of emptying a file but `open`.

A worker now asks the driver when an import is about to empty, remove or replace a file (`_open_files.py`). If the driver has imported that module and has the very same
file, which has changed since, the import works on a scratch file. That covers `open`, `os.remove`, `os.rename` and `shutil.rmtree`, and modules that were imported before tenure.

Native code and subprocesses cannot be given a scratch file. So the driver looks at the files that its arguments name, before and after each import (`_command_line.py`).
If one was written without Python, or native code holds one open whose path begins with an argument, a worker that shares it refuses the import with an `ImportError`.
A module that looks for a file may only be making a saved result, so it is refused only once the file has grown. The same goes for one
that was imported before tenure. A SQLite database is refused only if the import may also remove a file or rows.

For other paths, the driver notes how each import left the files that it made (`_made_files.py`). Those are the ones that it opened, and those that its commands, its variables or its arguments lead to.
Such a file *has results* if it still begins so and has grown, or if the driver's Python code has written over it. In a worker's import, a shell's `> path` then goes to a scratch file.
If other native code empties it, the worker puts its contents back and raises `ImportError`. It raises even so, since another process may have used the file meanwhile.

## Tests

`does_not_empty_a_file_that_the_command_line_names` in `tests/test_one_process.py`, and `tests/test_files_of_imports.py`. There `no_longer_emptied`, `puts_its_rows_back` and `written_over` show the later fix.

## Cost

`open` and some functions of `os` are wrapped during all of a worker's imports of the job's modules. Each existing file that one empties or removes takes a round trip to the driver's Python thread.
A driver with arguments has an audit hook, and looks at up to 200 of them around each import. An import that natively rewrites a named file with the same bytes did no harm, and is now refused.
Every driver now has that hook once it imports a module of its own, and looks at up to 600 paths after each such import. A worker keeps a copy of a natively made file that has results
while it imports the module. One of over 64 MiB is not copied, so its loss is only reported. None of this was timed. The job's set-up and `module/NAME` each lose a field.

## What is left

A file that a task or native code has written over looks like one that another worker's import is writing, so it is still emptied: `emptied_unseen[W155]`.
By reading, so is a file of a module that was imported before tenure, and rows are lost if the first are added while a worker's import runs. Two workers that import at once may also
undo each other's repair, but one of them raises. No complete fix exists in the runtime, which cannot redirect a native `open`.
One is left to try: a private mount for each import, on machines that allow it.

A temporary file that native code makes at import, inside a folder that an argument names, is not removed: `native_temporary_file`. The worker sees a file that has appeared during its import,
and a request to remove it. It sees the same if the import clears the folder just as the driver has put a result there. Removing that would destroy data, so the file stays, and no fix is left to try.

Undoing W152 would end this only for paths that come from arguments: with a fixed path it is [W91](W91-imports-that-no-call-needs.md), which earlier versions had too.
It would also give every module that reads the command line its defaults again, with no error. That is the far more common program, so W152 is kept.

## Review of the refusal

Five sound programs were refused. Two made a table in a named database, and had `delete from` in a function or called `sys.argv.remove`. One touched a named file, one read a file
that another program replaced during the import, and one had its output copied to the named file by `tee`.

Only the code that the import may run is now searched, it must call something that writes, and `os.utime` counts as Python's own. A worker also refuses to remove a named database,
since its rows would be added twice. The tests are `a database that a function clears`, `may_touch`, `another_program_replaces` and `clears_a_named_database`.
Reading a named file with pandas, Arrow or `sqlite3` was not refused. What still is refused is [W229](W229-harmless-writes-of-an-import.md). See also the review of [W200](W200-file-that-an-import-opens.md).
