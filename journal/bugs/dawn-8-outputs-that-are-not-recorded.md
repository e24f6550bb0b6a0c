# dawn-8: several kinds of output are not recorded

**Found by** a tester of saved runs.

**How it showed.** A script that cleared its output lost the files of commands with a `cwd` or a space, of process pools and exit handlers, and those published by a link, in a renamed folder or behind a link.

**Cause.** Each was outside what a worker noted.

**The fix.** A command's words are resolved in its folder and in any that it names. A forked process sends its notes to its worker. A worker's receipt lists its handlers' files. Links, new folders and the contents of renamed folders are recorded.

**Still open:** a process that is spawned and not forked, as joblib's are, and as those of `multiprocessing` are by default from Python 3.14. `test_a_spawned_process` in `tests/resuming/test_files_of_saved_tasks.py` shows it. See [what a relaunch checks](../what-a-relaunch-checks.md).

**Test.** `dawn_8_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** Saved runs have version 6.
