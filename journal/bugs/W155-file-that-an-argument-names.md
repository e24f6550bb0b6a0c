# W155: a worker emptied the file that the driver's command line names (open)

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
So it does for `"wb+"` and `os.open`. A module that looks for a file may only be making a saved result, so it is refused only once the file has grown. The same goes for one
that was imported before tenure. A SQLite database is refused only if the import may also remove a file or rows.

## Tests

`does_not_empty_a_file_that_the_command_line_names` in `tests/test_one_process.py`, and `tests/test_files_of_imports.py`.

## Cost

`open` and some functions of `os` are wrapped during all of a worker's imports of the job's modules. Each existing file that one empties or removes takes a round trip to the driver's Python thread.
A driver with arguments has an audit hook, and looks at up to 200 of them around each import. An import that natively rewrites a named file with the same bytes did no harm, and is now refused.
A temporary file that native code makes at import, inside a folder that an argument names, is not removed. The job's set-up and `module/NAME` each lose a field.

## What is left

Native code or a subprocess still empties a file whose path is only made from an argument, if the import does not keep it open. `no_longer_emptied[W155]` shows that.
Comparing whole folders would blame an import for what other programs write there. By reading, an import that is refused only once its file has grown loses rows that are added while it runs.

A database is still reset if its path is only made from an argument, if another engine opens it, as DuckDB does, or if the import calls a `connect` that an earlier one took with
`from sqlite3 import connect`. The `W155` cases of `resets_a_database` show these, with `_sqlite3` in DuckDB's place. By reading, so is an attached one. Nothing was built for them, and fixes are left to try:
`connect` could be wrapped for good, and [W320](W320-database-that-an-import-resets.md)'s refusal could cover more paths, at the price of imports that only rebuild a table there.

Undoing W152 would end this only for paths that come from arguments: with a fixed path it is [W91](W91-imports-that-no-call-needs.md), which earlier versions had too.
It would also give every module that reads the command line its defaults again, with no error. That is the far more common program, so W152 is kept.

## Review of the refusal

Five sound programs were refused. Two made a table in a named database, and had `delete from` in a function or called `sys.argv.remove`. One touched a named file, one read a file
that another program replaced during the import, and one had its output copied to the named file by `tee`.

Only the code that the import may run is now searched, it must call something that writes, and `os.utime` counts as Python's own. A worker also refuses to remove a named database,
since its rows would be added twice. The tests are `a database that a function clears`, `may_touch`, `another_program_replaces` and `clears_a_named_database`.
Reading a named file with pandas, Arrow or `sqlite3` was not refused. What still is refused is [W229](W229-harmless-writes-of-an-import.md). See also the review of [W200](W200-file-that-an-import-opens.md).

## A wider fix, and the review that undid it

The driver noted how each import had left its files, and took one that had since grown or been written over to hold results. In a worker's import, a shell's `> path`
then went to a scratch file, and so did `"wb+"`, `os.open`, and the writes of an import that takes a lock or runs a command. A map or a lock got the real file, not emptied.
If native code had emptied such a file, the worker put its contents back and raised. The cases of `no_longer_emptied` passed.

The review's four programs on this were all right before. All were wrong with it, and three gave no error:

| The import | The driver, later | What happened |
|---|---|---|
| Runs `touch` on a file | Writes a shorter value over it while a worker imports | The worker **overwrote the new value with the old one**, and raised |
| Runs `echo 1 2 > f; wc -w < f` | Writes five words there | Only the `>` was diverted, so tasks had 5 and not 2 |
| Writes a file, and has a command read it | Uses that file for another input | The command read the driver's input, so tasks had 7 and not 100 |
| Adds up a table in `numpy.memmap(path, mode="w+")` | Nothing | The worker added to the driver's table: both had 18 and not 9 |

A worker cannot tell who has shortened a file, or whether a command will read the one that it diverts. So all of it was undone, before its cost was timed.
`may_use_a_file_for_its_own_work` and `does_not_put_back` in `tests/test_files_of_imports.py` keep the four programs.

Two fixes are left to try. One is to divert only `os.open`, and `"wb+"` for a file that is never mapped. No program broke that part, but it was not tried alone.
The other is a private mount for each import, on machines that allow it.

## Outcome

Tried. Protecting a file that an import opens with `"wb+"` and does not map [lost rows, and was undone](W91-imports-that-no-call-needs.md#review-of-that-attempt).
Deleting the exemptions there did not mend `no_longer_emptied[W155]`, whose shell raises no event for its `>`.

The refusal for SQLite was extended from the databases that an argument names to all that the driver shares. `W155-derived` passed, and the other four cases did not.
But an import that only builds its own table again was refused (`build_a_table_again` in `tests/test_import_guards.py`). That program is right today, so it was undone.
