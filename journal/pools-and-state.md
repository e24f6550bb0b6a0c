# What a pool's calls see of their caller

**Problem.** The Executor, joblib and Dask each inferred their caller's state in a way of their own. An Executor and Dask replayed the
caller's changes to modules, and hid the initializer's changes from late imports. joblib did neither. If both the caller and a worker had
changed one of the script's globals, the calls' bytecode was read to guess which parts were settings, and the two values were merged. That was
about 900 lines, and each guess that missed gave a wrong number with no error.

## Modules

A pool first took one snapshot at its first call, and its workers check it with the code that tasks use.
It now [follows later changes](checked-copies.md#an-open-pool), so the choice in this section has been reversed.

| When to take the snapshot | Result |
|---|---|
| At each call, as a task does | A change would need new workers, which would lose what the initializer and the calls had built. An `Executor(1)` could not go on at all. |
| **At the first call** | It is what a fork has, and what the earlier documents promised. A later change to a module is a stated limit. |

That limit bites: a ladder that assigns `config.SPREAD` between the calls of one Executor gets the first price each time, as with `ProcessPoolExecutor`.
The pool warns of it once, which does not make it right. A pool of several workers could follow by starting a new group of them, and a pool of one could
raise. Neither is built, since both would change what a program that counts on the fork's behaviour gets.

A `Parallel` with no initializer keeps nothing in its workers, so each of its calls is a new pool, also inside one `with` block.

Of the 157 programs of the state matrix, run in an Executor with no declaration, 64 are right, 92 raise and 1 differs with no error. That one
is a global of the script whose class drops an attribute in `__getstate__`. It differed before too.

**Imports and the initializer.** The check comes before the initializer. A module that is first imported after it may read what it has changed, and
then differs from the caller's.

- Importing all the caller's modules first would be exactly a fork, but would compare modules that no call uses. One unrelated cache would fail every pool.
- So a worker first imports only the modules that the call's pickles refer to. An Executor with an initializer also imports those whose names its
  code mentions. That is a guess, but it decides only an import: if it misses, the check raises.
- *A wrong first version* treated joblib and Dask as forks too. A repeated import then saw the caller's environment, and an initializer that sets a
  variable for a later import, which is the usual idiom with loky, had no effect and gave no error. In those two pools an import now sees what the
  worker has set. If a module of the job then differs from the caller's, that raises, and `local` allows it.

## A global that both sides have changed

| Option | Fault |
|---|---|
| The worker's value stands, as in the standard pool | A worker that starts later has the caller's newer value, so the answer depends on which worker runs the call. |
| Merge the two, by what the calls' bytecode reads | A guess decides a value. It was the source of both a wrong answer and a false alarm. |
| Always raise | It is safe, but fails a memo that both sides fill, which is common and harmless. |
| **A fresh worker runs the call. A pool's only worker raises.** | Each such change costs a new worker, so a warning names the variable and `tenure.local`. |

With several workers, any call may meet a fresh one anyway, so this gives no answer that was not possible before, and none from a stale value.
Two programs of the tests that were right now need `local`, since their pool has one worker.

**A module's object under the script's own name** used to be sent as a copy, compared in the worker, and written into the module if it differed. It is now
a reference to the worker's own variable, which the check has covered. If the caller has changed it since the first call, the call raises.

**A function of the script that a module holds** arrives twice, with the snapshot and with the script's state. Two tests then found that the two were not
one object. The pool's copy now replaces the other in a module's variable, or in an assigned list or dict. Deeper than that, it stays a copy, as in a task.

## The oldest joblib and Dask

The connectors' tests were run with each of these versions installed.

| Version | Result |
|---|---|
| joblib 1.4.2 | A `TypeError`, as reported. Its backends have no `submit`. |
| joblib 1.5.0 | The tests of the backend pass. |
| Dask 2024.11.2 | It lacks a function that the scheduler imports. |
| Dask 2024.12.1, 2025.1.0, 2025.2.0 and 2025.3.0 | Graphs compute, but two guards miss their tasks, so `store` into an array in memory and `to_csv` to one file are not refused. |
| Dask 2025.4.0 and 2025.4.1 | All 27 tests of the scheduler and its writers pass. |

So the oldest Dask is the first with which the guards work, and not the first that runs. A first trial put the old version on the driver's path only, and so
tested new workers with an old driver.

## Tests

| Tests | Now |
|---|---|
| The programs of `test_changed_modules.py`, `test_pool_patches.py`, `test_patched_pools.py` and `test_pools.py` that change a module in place | Each keeps its program and its comparison with the standard pool. With no remedy it must raise and name the variable, and with the remedy in `REMEDIES` it must print the same. |
| Five programs whose import empties a file that the caller has written | They must raise. Four of them also check that the file is intact. |
| Four tests of how often the old inference looked at a variable, or how much it copied | Removed, since they pinned only its cost. |
| A module whose values are only read | It checked that nothing was sent. It now checks that only a process id and a time differ. |
| A value that cannot be sent | It failed only the calls that read it. It now fails those that load its module, until it is declared `local`. |
| A write to a module's mapped file | It accepts the read-only error or `StateError`. Neither loses the write in silence. |
| Three programs that assign `tempfile.tempdir` for the test's own sake | They declare it `local`. |
| A Dask input that is loaded after the initializer | An earlier task now makes the input, since a module that the caller has imported would differ. `test_state_of_pools.py` has that case. |
| A Dask result that is freed while the graph runs | The store also has the snapshot, so it must fall from 32 MiB to under 8 MiB, and must be empty after the graph. |
| A mapped file that is cut short | The next call raises. It used to go on if no task read the map. |

## The open cases

| Issue | Outcome |
|---|---|
| R41: a pool skips or repeats a set-up, or cannot use its own client | It raises, and `local` or `send` makes it right. |
| R41: a task's late import sees a later plugin | It raises, and `setup` makes it right. |
| R193: a graph imports a module before its initializer | It raises, and `local` makes it right. |
| W5: overlapping slices of an array that no call uses | Right. The array is sent if the bounds of two slices overlap. |
| W54: a frame's private attribute in a pool | Right. |
| W91: a pool imports a plugin whose command empties a file | It raises, and with `send` the plugin is not imported. |
| W91: the caller and a worker write to a file that an import opened | It raises. |
| W96: a late import reads what a call has changed | It raises, and `setup` makes it right. |
| W107 and W133: a setting beside a count or a cache | A fresh worker runs the call, or the only worker raises. |
| W256: a mock's new return value | Right. |
| W311: a function that a module holds assigns the script's global | It raises. |
| W5g: state inside an installed library | A limit. A test shows that loky misses it too, and that `setup` carries it. |
| W153: a module is changed while a pool is open | Closed later: see [checked-copies](checked-copies.md#an-open-pool). |
| R94, R102 and W173 | Still open. They are errors and a cost, and none gives a wrong answer. |
