# W91: a new worker emptied the caller's report (open)

## How it showed

The script sets `config.RATE`, and a module `report` imports `config` and opens its file for writing. No call uses `report`, yet the file's first rows became zero bytes.

## Cause

Since W5b, a worker began by importing every changed module and all that use one.

## Fix

A worker makes a module's changes when it imports it (`_replay.py`). While an import runs, the changes that the caller made after it are taken back.

Some modules are still imported at once:
- One whose import changes another module, with all that it imports, and earlier users of that other module.
- Users of a base class, if the program looks for subclasses.
- One that a file which mentions `Thread` imports inside a block. Other threads would see the earlier values meanwhile.

Neither these nor any other of the caller's modules now empty a file that the caller has open for writing at the pool's first call (`_open_files.py`). What the
import writes to it with `open(path, "w")` is dropped, since the caller has written that already. A worker's later writes begin at the file's end.

A file that one of the caller's imports has written is protected too, even if it is closed. The caller notes those as it imports. The worker's import writes to a scratch file,
and reads that if it opens the path again, so a module can still write a file and read it back.

Since [W155](W155-file-that-an-argument-names.md) a worker also asks the driver, which protects the files of a module that was imported before tenure, and covers Dask's workers.

## Still open

An import still empties a file that it opens in native code, in a subprocess, or with `"wb+"`, which processes may share through `mmap`. The same goes for a closed file
if the import uses a database or a subprocess. Where an argument names the file, W155 protects it or refuses the import. That refusal was not extended to all files,
since it would hit every module that compiles or downloads something as it is imported. Tests: `no_longer_emptied[W91-…]`.

Forked processes share their position in the file, and ours each have their own. So if the caller and a worker both go on writing, or two workers do, they overwrite each other's lines.

## Tests

"a module that no call needs" and "calls import in another order" in `tests/test_changed_modules.py`. Random projects of six modules, with changes
between their imports, were also compared with the caller's own values. "empties no file that the caller is writing" is there too.
So is "an import reads back what it writes". "does not empty a file that the script has closed" is in `tests/test_pools.py`.
There `test_a_known_difference_from_the_standard_pool_is_gone[W91-native]` is expected to fail, and so is `[W91-both-write]`.

## Cost

A worker keeps the replaced values, and a copy of each array that was changed in place. It imports less. If the caller is writing a file, `open` is wrapped while a worker imports a module that may have opened it.
It is also wrapped in the caller, during the import of a module whose source has a mode such as `"w"`. Native code that reads a protected file during a worker's import sees the caller's latest contents.

## Review

An independent attack tried other orders, cycles in a package, frames and models, also with a node killed. Those held, but see
[W101](W101-modules-named-by-chance.md) and [W104](W104-large-values-before-an-import.md).

The fix first appended all of a worker's writes. That broke programs that had been right: a call that used `seek` wrote in the wrong place, with no error.
A worker now only begins at the end, after any heading that the caller has not flushed. "a call writes where it should" tests both.
Importing pandas, `gzip` and `tarfile` while `open` is wrapped, and keeping the wrapper, did no harm. A log that both sides write lost lines before the fix, and still does.

## Review of the later fix

An independent attack found three programs that had been right. An import made a file and mapped it with `"r+b"`, and got the scratch file, so the calls' results were lost.
That mode now opens the real file. Or it emptied a file and filled it with SQLite or a subprocess, and the real file had every row twice.
The closed files of an import that mentions `sqlite3`, `duckdb`, `subprocess` or `os.system` are no longer protected, so a worker empties them as before.
The test is "makes files that it shares in memory". Other native code that adds to such a file during an import still adds twice.
pandas, Polars, NumPy, joblib, logging, a lock file and a module that keeps `open` held.

A second attack found nine more. A file that the import removed and wrote again was gone, and a reader that it kept saw no later writes and had another inode. Those three are mended,
and tested in `makes_what_the_callers_did_of`. The other six are [W134](W134-scratch-files-of-an-import.md). The fix stays: a heading that is written at import is common, and the results after it were lost.

## Review of the shared log

To keep the driver and a worker from overwriting each other, a worker had the driver set `O_APPEND` on its own descriptor, unless the program's source had `seek`.
That corrupted a file that was right before: the driver went back to fill in a total, in a module that it imported after its first task, and the total went to the end.
No reading of source can see such code, or a library's, so it was undone. `may_go_back_in_a_file` pins that, and `W91-both-write` and `share_a_log` are expected to fail.

## Review of a wider fix

Maps, `os.open`, shell commands and imports that take a lock were also kept from emptying a file. That gave wrong numbers in right programs, and was undone.
[W155](W155-file-that-an-argument-names.md#a-wider-fix-and-the-review-that-undid-it) has the programs, and what is left to try.

## Outcome

Tried, and undone. The scratch file is ruled out by a guess: the mode `"wb+"`, since the file might be mapped, or the mere mention of a subprocess.
Instead, such a file was a scratch file until the import really mapped or locked a file, ran a command, forked or opened a database.
So `zipfile`, `numpy.savez` and a command that is not run no longer emptied the driver's file. But right programs became wrong, as the next section says. `tests/test_updating_imports.py` keeps the attempt's guards.

For the rest, the exemptions for commands, databases, locks and datasets were deleted. `W91-command` and `W91-lock` passed. But a command then read the driver's file and not the import's (`own_work[a command]`, 77777 for 2),
a dataset had its rows twice, and two processes took the same slot (`has_the_real_files_of`). None gave an error, so it was undone. Nothing more was tried for the shared log.

## Review of that attempt

These programs were right, and became wrong with no error. They are guards in `tests/bugs/test_review_of_imports.py`.

- An import writes a table with `"wb+"` and leaves the file open, so the driver has it only in its buffer. The worker's copy was dropped with the scratch file, and a task read nothing (`has_left_open`).
- If that is a heading, a task's row went to the start of the file, and the driver's flush wrote over it (`has_not_flushed`). Both also happened with `"w+"` beside the mention of a subprocess.
- An import empties a file in either way, and native code adds a heading. The file had it twice (`heading_that_it_adds_once`).

A file that is left open could count as shared, which should mend the first two. No event shows the third, so the attempt was undone.

**The replaced tests were as strict as before.** `no_longer_emptied[W91-map]` and `is_refused[for a map]` kept their assertions, and only gained the map that their names promise.
Their old programs moved to cases that demanded the driver's rows and no error, which is stricter. The renamed cases of W232, W300, W141 and W134 kept their programs and expected values, and only lost the mark of an expected failure.
All of them are now as they were before the attempts.
