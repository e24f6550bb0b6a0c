# What surrounds the job's modules

## The problem

Fourteen files, 3,260 lines, decided what a worker got of the environment, the directory and libraries, and what a repeated import
could do to files. Tasks and pools each had their own version. Much of it guessed from source text: whether tasks could reach the function
that set a variable, whether an import "may write natively", whether a draw looked like a seed. QuantLib was not covered at all, so an option was
priced on the node's date.

## The design

One `Moment` has the variables, the directory, the command line and the libraries' options. The caller records one at each call, and at the start
of each import, installed or not. Imports that began with the same moment share it. A worker sets the call's moment once. For a repeated import
it sets that import's moment, and afterwards puts its own back. Whatever this gets wrong for one of the job's modules, the comparison of modules
then finds. That is why the replay can be simple.

| Choice | Alternatives | Why |
|---|---|---|
| Installed packages are replayed too | Raising if one was imported under other settings | The record is the same either way. Raising would fail every script that sets a variable after `import pandas`. |
| The names of all the caller's modules travel, compressed | `package.*` for packages that are alike | A package's inner module that only a task imports must get the task's settings. The shortcut was an open bug. The names cost 9 KB for each function beside pandas, SciPy and scikit-learn. |
| Draws at import are not replayed | Sending the generator's state, as before | A per-process id that is declared `local` would be the same in every worker, with no error. A draw now raises. |
| QuantLib's date always travels | Only if it is not today's | A nightly job crosses midnight, and nodes may be in other time zones. |
| A worker whose task has left QuantLib's `Settings` changed hands another function's task to a fresh worker | Setting them again before each task; retiring the worker after the task; a group for each function | The first undoes a cached set-up that sets the date once, which is the usual way to write it. The second costs a worker for each scenario. The third costs workers even if no task sets anything. These were reasoned, not measured. |
| Other settings that a task changes stay in its worker | The same hand-over | `getcontext().prec = 50` at the top of two alternating functions would cost a worker for each task. |
| Fixings and holidays are read again only after one of QuantLib's few writing functions has run | Reading at each call | A read takes 8.5 ms with 2,500 fixings. QuantLib 1.44 cannot read a history by name, but an `EquityIndex` of that name can. |
| A variable that a function has set is compared if the worker has that function's module | Leaving it behind if tasks can reach the function, as before; always sending it | It may be a set-up's flag. A function that is still running at the call is the program, as `main` or a test is, so its variables just travel. |
| A node that lacks the caller's directory puts the worker in `/proc/self/task` | Staying, and comparing each file that Python reads, as before; a removed directory | Nobody can make a file there, so native code and commands fail too. In a removed directory `getcwd` fails for every library. |
| `local("m.__import__")` lifts the guard on files | `local("m")`, as in the prototype | Making a package local to quiet its caches must not let a worker empty the driver's report. |
| Changed package data is listed in later calls, and a task that reads it raises | Sending new versions, which had been tried and undone; asking the driver at each read | The list needs no new worker, and a rebuild of an earlier call has none, so it reads what its first run did. |

The plan was to drop the guards on SQLite and on native writes as limits. That would have turned a refusal into lost rows, so both stay, in about 220 lines
and with no reading of source. They now cover any existing database, and the files that commands name.

## Costs

`surroundings.current()`, which every call makes. The best of 7 runs of 2,000 calls, on a machine that was running tests:

| Imported | Time | Pickle |
|---|---|---|
| Nothing | 3.3 µs | 0.4 KB |
| NumPy and `decimal` | 5.4 µs | 1.1 KB |
| And pandas, SciPy and scikit-learn | 5.2 µs | 9.0 KB |
| And QuantLib | 8.9 to 12.4 µs | 9.2 KB |

## What failed

- Undoing every move of a repeated import. A module that moves to a new temporary folder then wrote in the caller's and read in its own. Its test had been given
  `send`, which hid that, and a reviewer found it. Such a move now raises, and lasts once it is declared or if the node lacks the caller's directory.
- Putting the global generators back after every repeated import, as planned. A module with `np.random.seed(42)` at its top and one task that draws had been
  right, and gave another number in each run. A reviewer's program found that. The seed now stands unless the worker has touched that generator.
- Python 3.11.7 raised no audit event for a new thread, so a shared SQLite connection kept its authorizer and deadlocked. `Thread.start` is wrapped instead.
- A refusal that was raised again at the end of every import killed the worker, since reporting an error imports modules. Each is now raised once.
- `mock.patch.dict` deletes and sets every variable. That made it the setter of all of them, and put a checksum of each inherited one into the call.
- Looking only at the calling thread's stack for the running setter refused a graph that was computed in a second thread.
- A worker's wrapper of `sqlite3.connect` or `os.stat` differed from the caller's built-in function in `from os import stat`. Digests now count a `StandIn` as what it wraps.
- Swapping QuantLib's date for a late import was visible to the task's other threads. Beside threads, only per-thread options are swapped.
- Digests compare code by name and line, so a module that was edited and reloaded passed. The driver already knew of it, and calls now carry that.

## The open cases

| Cases | Now |
|---|---|
| W232, W300 (inner module, pool, before `init`), W301, W141 (directory), W304, W169 (formatter), R169 | Right |
| W155 (but for threads), W91, W134, W302, W229, R34 (computed) | Raise or are right, and no row is lost. The remedy is a function, or `local("m.__import__")`. |
| W300 (threads), W224, W169 (helper), W112 (parent), W182 (argument), W101, R142 | `StateError`, and right with the remedy |
| W169 (directory), W182 (path), W331, W40, W23 (subprocess) | Raise, and say what to do |
| W182 (secret, workers) | Variables travel by the rule. `local` keeps one behind, and is tested. |
| W154 | As before: they raise with a remedy, and keep their marks as errors in a sound program. |
| W155 (threads) | Open. An authorizer on a connection that threads share deadlocks. |
| W182 (mark) | Open. The script sets the flag itself, which nothing tells from a setting. |
| W223 (cache, removed) | Open. The first is a cache of the script's that is not sent. In the second the caller removes a running task's directory. |
| W23 (no fanotify, 501 folders) | Open. Nothing reports native reads there. |
| R60, R83 (private variables of a preloaded module) | Open. Comparing private variables would turn preloading off for real libraries. |
| A filter that turns warnings into errors, for tasks. A change in place to a library's list, such as pandas' holiday rules. | Open. Both need `tenure.setup`. |
| Native code reads package data that the driver has changed | Open, with a warning. No audit event shows it. |

None of the open ones was run under Ray or loky, so none is claimed as a limit of running in several processes.

## The tests

No program was removed but one. `W182-secret` asserted that a variable which the script sets is not sent, against the rule. "One that is local is not sent" replaces it.

| Tests | Change |
|---|---|
| `state/test_drivers_surroundings.py` | Cases about a set-up's flag, a library's values and `env_vars` expect the names in the `StateError`, and then their old value with the remedy. The process id that an import sets has its own case. |
| `code/test_files_of_imports.py`, `test_updating_imports.py`, `test_repeated_imports.py`, `test_import_guards.py` | Where the driver's rows are at stake, the task now raises and the rows must be intact. A new test has the same ways in a function, with the old values. Where the import uses the file for itself, `REMEDIES` has `local("cli.__import__")`. |
| `code/test_job_files.py`, `test_rewritten_data.py`, `test_data_versions.py` | A task that reads changed data must raise, and is right once the package is sent again. Three tests had pinned the old data as the answer. One had tasks read a database to which the driver added unrelated rows, which now raises. |
| `code/test_shipped_code.py` | Imports that miss a file have remedies. A task that makes a file which it looked for passes only if the driver's is the same. A hidden file counts, and so does `cat` of an old checkout's file. One case that had to raise is now right. |
| `code/test_code.py`, `test_code_versions.py`, `state/test_what_stays_the_drivers.py` | After an edit and a reload, the task raises, and is right after `shutdown` and `init`. Most had pinned the old code's answer. |
| `state/test_libraries.py` | New: QuantLib and mpmath, also with a node killed under load. |
