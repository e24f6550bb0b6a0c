# A review of the shortcuts

Between 0496515b and 8b5ac06c, caches and native code replaced much of a call's work. The rule was that the check of state stays exact and that no value changes.
A model that wrote none of that code read most of it, and compared small programs with what one process gives.

**No shortcut gave a wrong answer or a regression. The new features gave several wrong answers, mostly in actors.**

## The shortcuts

Signs are made only after several calls, so each case of the first three rows made 70 to 200 calls before its change.

| What | Programs | Python |
|---|---|---|
| The one-call check, with `TENURE_WATCH_PAGES=1` | 60 changes to a script's globals and settings: cells, labels and attributes of frames; arrays that are resized, retyped, or written by a thread, by the kernel or between forks; generators; the order of dicts; classes, defaults and closures. | 3.11, 3.13, 3.14 |
| Digests sent once, and the search of changed modules only | 32 changes and their undoing in three modules of over 150 variables each, through nested tasks and across two sessions. 28 raised `StateError`, and the other answers were right. | 3.11, 3.13, 3.14 |
| A worker's skipped steps | 16 changes to a module or a setting, with patches and another thread's decimal context. The outcomes were those of 0496515b. | 3.11 |
| The native pickler | 1,500 random graphs of 12 kinds of container and instance, with sharing and cycles. Values and identities were compared. | 3.11, 3.13, 3.14 |
| Classes pickled once | Changed attributes, defaults, code, fields and shadowed built-ins, and tasks that change the class. | 3.11, 3.13, 3.14 |
| Arrow slices | Three slices of each of 15 types, and pandas columns of five of those. | 3.11, 3.13, 3.14 |
| A batch's fixed frames | Nine changes by an item, at two sizes. Two raise for a read-only array, as before. No item saw another's change. | 3.11, 3.13, 3.14 |
| Dask's workers and `Executor.map` | Classes, globals, caches, seeds and settings changed between graphs, and three sessions. | 3.11 |
| Outcomes in shared memory | 3,000 tasks with no retries, followed by one that exits, forks or keeps the interpreter's lock. None was lost or held up. | 3.11 |
| Back-pressure | 1.3 million tasks that all wait for the driver's last step. `remote` paused once, for about 2 s. | 3.11 |

One thing differs from 0496515b: after a Dask task calls `dask.config.set`, the next graph may see that setting. So it would in one process.

All ran on one machine, with no node failing. The plain scan ran only where the default chose it.

## What was found

| Finding | Outcome |
|---|---|
| An actor's method imported a module that differed. The first call raised, and later ones used the wrong module. A method could also catch the error. | Mended. |
| An actor's argument had the class attributes and globals of the first call that had brought its class. | Mended, unless the actor's own code mentions the class. An annotation is enough for that. |
| A lambda that was passed to an actor had the actor's old value of a global, if a method mentioned that too. | Mended. The price is that an argument no longer sees a global that the actor has assigned. |
| With `max_concurrency`, calls lost the decimal context and the options of NumPy and scikit-learn. | Mended. |
| An argument that equals only itself is not found in an actor's global table. A task's call raises for that. | Open. |
| A checkpoint did not tell the handles `[a, b, a]` from `[a, b, b]`, since all handles have one token and each was listed once. | Mended: repeats are now part of the handles' mark. The stored digests of values are unchanged. |
| A checkpoint whose function calls an actor gets the saved value, whatever the actor's state. | Open. Comparing the constructor's arguments would miss what calls have changed. |
| `replay` of a generator's stored item raised `TypeError` from `pickle`. | It raises `LookupError`, and the manual says so. |
| A frame's `flags` were not part of a module's digest, at 0496515b either. | Mended. |

The actors' cases have one cause. An actor's life is one task, and the rules for a task's classes and globals assume that its caller has just checked them.
