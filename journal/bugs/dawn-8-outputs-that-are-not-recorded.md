# dawn-8: several kinds of output are not recorded

**Found by** a tester of saved runs.

**How it showed.** A script that cleared its output lost the files of commands with a `cwd` or a space, of process pools and exit handlers, and those published by a link, in a renamed folder or behind a link.

**Cause.** Each was outside what a worker noted.

**The fix.** A command's words are resolved in its folder and in any that it names. A forked process sends its notes to its worker. A worker's receipt lists its handlers' files. Links, new folders and the contents of renamed folders are recorded.

A process that `multiprocessing` or joblib spawns sends its notes too. Each such process is sent a pickle of its parent's configuration, and loading the entry that the worker has put there adds the hooks. See [what a relaunch checks](../what-a-relaunch-checks.md).

**Still open:** a file that a command writes without naming it, or that native code writes in a child process, is not seen.

**Test.** `dawn_8_` in `tests/resuming/test_files_across_ends_and_relaunches.py`, and `test_a_spawned_process` and `a_process_of_joblib` in `tests/resuming/test_files_of_saved_tasks.py`.

**Cost.** Saved runs have version 6. In a saved run, each process that a task spawns imports tenure, which took 0.15 s in one run.
