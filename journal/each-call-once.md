# Each call once

## The problem

tenure ran finished code again for two reasons of its own, with no fault and no word of it.

- Beside a variable that is slow to check, a batch or a pool checked only after a slice of items, and ran the whole slice again if any had changed anything ([plugs-1](bugs/plugs-1-finished-calls-run-again.md)).
- A task that had changed what a cache reads was found only as it ended, and was handed to a fresh worker, even if it had taken an item from a queue ([plugs-2](bugs/plugs-2-a-repeated-task-loses-an-item.md)).

## The rules

**A check follows each item.** There are no slices any more, so no item sees another's change.

**A look-up drops the older entries.** A dict's or an `lru_cache`'s look-up already noticed a changed variable. It now also notices a library's setting, and empties what earlier tasks have stored. The call then has a fork's value in its one run.
That is exact only if the call has not looked in that cache before the change, since a fork would keep those entries. So `call_record` notes each call's look-ups. In the other case the call is stopped at the look-up.
A setting is followed only until it has once been met changed. Otherwise a task that loads its model inside `np.errstate` would load it every time.

**What is left runs again only if it has had no effect.** That is a singleton, a `cached_property`, a change inside a large object, and a second look-up. An effect is a call to an actor, a command, a message on a socket, or a write to a file that is no log. After one, the call raises `StateError`.
The end of a task no longer counts a cache that the task has not looked in, or a change that came after its last look-up.

## A refusal after an effect

**A task that has had an effect is not handed back for any refusal** ([pools-1](bugs/pools-1-a-late-refusal-repeats-a-task.md)). It raises the `StateError` instead. A child task is an effect too, since nothing says what the child has done.
That also ends the loop in which each attempt's child left a used worker for the next attempt, so the driver's count of hand-backs is gone.

Three things keep ordinary programs from meeting that error.

- Most refusals that a fresh worker can mend come before the task's code starts. Nothing counts until then, and for a pool nothing counts until its initializer has run and its call is loaded.
- An import, a log, a temporary file that the task removes and `os.makedirs` of a folder that exists are no effects.
- An import cannot raise where it finds that an earlier task has loaded its module with other settings. The task used to run to its end. It is now interrupted just before its first effect or thread, so a fresh worker can still run it ([eddy-4](bugs/eddy-4-a-stop-before-an-effect-hangs.md)).

The record names the task by its lineage, so the fast path has no flag to clear. The count of native effects is noted as each task or item starts. The sizes of open files are noted only on the slow path, so they may show an earlier task's write, which can only lead to an error.

| Option | Outcome |
|---|---|
| Sort the refusals into those that a fresh worker can mend and the rest | Not built. There are over 40, and even a refused draw may come from a generator that an earlier task has cached. |
| Count a file that native code opens for both reading and writing | Not built. SQLite opens every database so, and a task that only reads one would be refused. A write is seen if the file is still open, or if a journal was removed, as at a commit. |
| Ask each child whether it has had an effect | Not built. It needs a new field in every outcome, and a child that is still running cannot say. |

## What it costs

These are microseconds for each of 8,000 items that do nothing, on one CPU of a busy machine, beside one variable of a module. Each cell has three runs, taken alternately.

| The variable | 1acf5991 | Now |
|---|---|---|
| A number | 2.1, 2.1, 2.7 | 3.2, 2.8, 4.8 |
| A dict of 200,000 lists | 14.8, 15.5, 22.1 | 18.5, 26.3, 19.7 |
| An array of 80 MB | 8.9, 6.5, 6.1 | 9.9, 11.2, 7.8 |
| A frame of a million rows | 5.2, 5.7, 5.8 | 9.4, 6.5, 7.6 |
| A fitted forest of 100 trees | 19.3, 20.1, 19.7 | 789.1, 734.0, 709.4 |
| A cache to which each item adds a list | 69.2, 66.4, 64.7 | 577.9, 676.5, 625.7 |

The first version was far worse in two rows, with one run each.

- The forest took 4,027 µs, since each tree was pickled for each check. A probe now reads a tree's own memory. It is not watched by pages, since `__setstate__` may free that memory, and the probe must look at the tree's fields first. Any other library's object that only a reducer can read still costs its pickle for each item.
- The cache took 2,006 µs, since the ledger takes time for all its results whenever it gets one more. It now gets at most half of the time, and cheaper results are dropped. The time for each item still grows with the batch: 431, 535 and 932 µs for 2,000, 8,000 and 32,000 items, with one run each.

So items of a few microseconds beside a forest are still over ten times slower than they were. An item that uses the forest takes milliseconds itself. [Later work](a-shorter-call.md#the-other-interfaces) mended that row.
