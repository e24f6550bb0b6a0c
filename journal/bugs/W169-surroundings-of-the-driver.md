# W169: tasks miss the driver's environment, directory and settings of libraries (open)

## How it showed

Each of these gave another answer in a task than in one process, with no error:

- The script sets `os.environ["SCENARIO"]`, and the task reads it, or imports a module that does.
- The script calls `os.chdir` after `init`, and the task opens a relative path.
- A module parses `sys.argv`, and gets its defaults.
- The script sets an option of pandas or scikit-learn, `mpmath.mp.dps`, or QuantLib's evaluation date. The last is missing in an Executor too, which is [W5g](W5g-changes-that-are-not-seen.md).

## Cause

[W10](W10-pool-directory.md) and [W10c](W10c-other-settings.md) send these to a pool's workers. A task's workers start from their node's variables and the driver's directory at `init`.

## Fix

The variables that the job's own code changes in the driver, outside an import, travel with each call (`_environment.py`), and each set of values has its own workers. A worker sets them
before it loads the function. A module that the driver has imported sees, during its import in a worker, the values that it saw in the driver. Otherwise one that was
imported before the change would be wrong, where it had been right. Variables of one machine or process stay behind, by a list of names. A node's own variables and `env_vars` win,
unless the driver had the same value at its start or at `init`. The options of pandas and scikit-learn travel too, and a worker makes them once it has the library (`_library_options.py`).
Workers have the script's `sys.argv` as it was at `init` ([W152](W152-command-line-of-tasks.md)).

A caller's directory travels with its settings (`follow` in `_surroundings.py`), and a module of the job's is imported in the directory of its import in the caller.
A worker whose node lacks the new directory stays where it is, so that tasks which read no files still run. There a task fails if it reads or looks for a relative path
and the driver has another file under that name. With a `working_dir` only a parent's move counts, since that is the tasks' directory.
An option of pandas that is a function travels as its pickle, and [W5g](W5g-changes-that-are-not-seen.md) has assignments such as `mpmath.mp.dps = 50`.

These are still open:

- On a node that lacks the new directory, `os.getcwd`, writes, native code and subprocesses have the old one.
- A setting that a library's own function makes, or that is an object, such as QuantLib's date.
- A variable that a module sets as it is imported, if the task does not import that module. It may be a path on one machine.
- A variable that an installed library sets, or a function that tasks can call too. It may mark a set-up as done.
- A variable that is set before `import tenure`, unless the script's top level names it. Nobody saw whether a library set it. For the same reason a module that was
  imported by then sees the node's value.

Use `runtime_env`, pass the value as an argument, or make the setting in the task.

## Tests

`tests/test_drivers_surroundings.py`. The tests of directories are there and in `tests/test_one_process.py`. The `W169` cases there and in `tests/test_one_process.py` are expected to fail.

## Cost

Each new value costs the start of a worker, so a driver that sets a variable to something new before each call has a worker for each. Once a variable has changed, a function's pickle has the
names of the driver's modules: 9 KB with pandas, scikit-learn, SciPy and Dask. With those imported, a call's check of all its settings took 4 µs.
Each new directory costs a worker too. The checks of the directory, and those of W5g and W170, took a call from 6.3 to 8.6 µs of the driver's thread, measured once on a loaded machine.
After a move, each call also reads the status of the directory.
A variable that the program sets now reaches the nodes, also if it is a secret. See [W182](W182-variables-for-the-driver-alone.md).

## Review

The first version broke 13 of 17 programs that a reviewer wrote about variables and options. It was narrowed:

| The program | With the first version | Now |
|---|---|---|
| A set-up notes in a variable that it has run (three programs) | Tasks skipped it, with no error. | The variable stays behind. |
| A node or `env_vars` has its own value, and the driver calls `setdefault`, assigns or uses `patch.dict` (four) | Tasks had the driver's. | They keep their own. Two tests had expected the driver's, and now expect this. |
| A library sets a variable before each call | 20 calls took 20 workers. | It stays behind. |
| A thread reads a variable that a local cluster has inherited, while another imports | It was missing for that time. | Beside threads, an import sees the node's value of such a variable. |
| The driver deletes a secret that it has inherited | It was sent, as the value at earlier imports. | Only a checksum is sent. |
| The driver sets a proxy | Nodes had it. | It stays behind. |

The other two remain, as [W182](W182-variables-for-the-driver-alone.md). A thread can still see the older value of a variable that the node lacked, during another's import.
After a task that succeeded and one that failed, a secret that the script had set was in no log, no file of the cluster's and not in `tenure status`. It is in each function's pickle, like a global.

## A later review

We tried temporary directories in the driver and in parents, a `working_dir`, a relative import path, and a pool's call with a child. Two things broke, and are mended:

- The script renamed `work` after each day, and made a new one. Workers stayed in the first, and gave its numbers for every day. A directory is now known by its inode too ("one that was renamed").
- A task failed if it imported a module that imports pandas and then sets its own formatter ("the module that has set it").

Two regressions stay, as [W223](W223-a-directory-for-the-driver-alone.md). A formatter is not sent again when one of its globals changes (`W169-format`).
Forty parents that each called a child from a temporary directory took 1.8 s, against 0.4 s, on a loaded machine.

## Second review

Moves were tried together with files and arguments that imports read, write and remove. Two programs had been right and were silently wrong. One is [W232](W232-modules-that-move.md).
In the other, an installed package read a relative path as it was imported, and the script moved later. Such a package is now imported where the worker started
("a package that was imported before a move"). Its modules that are imported later, and a package that was imported between two moves, have the present directory.

## Later reviews

Twenty-three programs attacked those mends. Renamed, removed and linked directories were right. The import of an installed package where the worker started moved the task's other threads too. With two threads that imported
Polars and pandas, the worker never moved back, and later tasks read the wrong files with no error. Beside threads, such an import no longer moves ("a thread beside the import").
What is left is [W300](W300-packages-imported-before-a-move.md) and [W301](W301-threads-beside-an-import.md).

A formatter that the script sets can still be dropped: see [W305](W305-formatter-from-a-module.md).

A fourth review kept the rule about threads. A worker had no other thread after printing, logging, children, an Executor, `asyncio`, joblib's threads, NumPy, pandas or Polars. Dask's own scheduler leaves one, and later tasks of that worker meet W300.
That needs a package that reads a relative path as it is imported. The old bug is worse and likelier: with `import pandas` in four threads, three read the old directory's file.

## Outcome

Tried. Three rules were deleted together: that a worker stays behind if its node lacks the directory, that an import's variables do not travel, and that neither do those of a function which tasks use too.
`W169-import` and `W169-helper` passed, and `W169-directory` became an error. But a task then skipped a set-up that marks itself in a variable, with no error ("a set-up that notes itself"),
and two right programs failed on a node that lacks the directory ("runs what reads nothing there" and "modules that move to their own folders"). It was undone.
It did not touch `W169-format`, for which nothing was built.
