# R41 in pools: workers missed changes to modules that tasks had (open)

Found by a tester's matrix of 157 programs. In an Executor, 38 of them were silently wrong: a setting in a closure, a default or a library's object was missed, and one object became two.

## Cause

The Executor and Dask still pickled each changed variable by itself, and saw only the changes that a summary of it showed.

## Fix

They get [the patches that tasks get](R41-routes-to-a-modules-setting.md#fix), once, at the pool's first call (`_inheritance.py`). The packing of variables, `_replay.py`, `_links.py` and `_copies.py` are deleted:
about 1,050 lines out, for 370 in. joblib's workers have never had changes to modules, as loky's do not, and that stays.

A pool stands in for a fork, so it differs from tasks in these ways:

- Nothing is left out or refused for its cost, or because no code names it.
- Flags and scratch names travel. To an Executor, so does a generator that has been made, seeded or drawn from. An untouched generator is each worker's own.
- The script's functions and classes in a module are those of the calls, with the same globals. A copy of shared memory is read-only.
- Plugins are imported at once, as before, since one may also have set up a library. What one has added and cannot be sent is left to that import.
- An import has the values of its time also beside a thread, as before.
- A worker's own tasks and pools get all its changes as its own.

This fixes [W104](W104-large-values-before-an-import.md), [W181](W181-array-in-two-variables.md), [W245](W245-curve-that-trades-share.md) and [W248](W248-factory-of-a-defaultdict.md), and the pools' part of W82, W244, W256, W311 and R47 (`calls_a_generic_function`).

| Of the matrix's 314 runs | Wrong as tasks | Wrong in a pool | Errors |
|---|---|---|---|
| Before | 11 | 38 | 20 |
| Now | 11 | 12 | 18 |

No right run became wrong or an error.

## Tests

`tests/test_pool_patches.py` compares programs with a pool that forks. Eight older cases lost their marks.
Two tests in `tests/test_changed_modules.py` asserted that `steps_to_repeat` sends nothing. They now assert that of `of_this_process`, which replaces it.

## Cost

A pool's first call reads all the modules' objects, and so does each Dask graph. Whole programs, on a busy machine, in three runs each:

| | Before | Now |
|---|---|---|
| Two pools beside 100,000 instances that an import has made | 10 to 23 s | 14 to 25 s |
| The script has put 100,000 instances of its own class into a module | 6 to 14 s | 9 to 18 s |
| An array of 80 MB has changed | 4 to 7 s | 4 to 6 s |

A value that cannot be pickled, and that no function makes on first use, now raises where a call uses it. It used to be `None`, which was right for a client that calls could do without.
While a patch is still to be loaded, a worker keeps alive the variables that it refers to, so a file that a call drops from one of those stays open.

## Tried and undone

**Leaving a global flag to the worker, as tasks do.** It mends `if not DONE: set_up(); DONE = True`. But `if stress and not IS_STRESSED: IS_STRESSED = True` looks the same, is right today, and became wrong.

**Comparing what is inside a thread-local, a `ContextVar`, a queue and a weak dictionary**, for tasks and pools. It mended eight more runs of the matrix, and broke each of the three ordinary programs that were tried:

| The program | Today | With it |
|---|---|---|
| A thread-local notes that a library is set up | Right | The set-up is skipped, with no error |
| A `ContextVar` has each call's number, for a log | One worker for 12 calls | 12 workers |
| A queue has lines that wait to be written | Each is written once | The driver's are written twice |

Each keeps a process's own business in the same place as the matrix keeps a setting. The weak dictionary was not tried by itself.

## Left

- The matrix's other wrong runs, which tasks share but for the global flag: those four holders, a database in memory, a cached function's results, a cache that is keyed by `id`,
  what `__getstate__` drops, and a set-up under a flag in a dict ([W5g](W5g-changes-that-are-not-seen.md), [W86](W86-effects-that-ran-once.md)).
- `_late_imports.py` stays, and with it W96. It takes back what the initializer and calls have changed, and the noted objects have only checksums of arrays and frames to go back to.
  W107 and W133 are about the script's own globals, and W105 about the environment, so patches do not touch them.
- A plugin's import changes its registry in the worker too, and no patch takes that back. Pools import the registry's earlier users first. Tasks do so only for those that their code names (`plugin_that_came_after_it`).

## Review

About 100 programs were compared with a pool that forks or Dask's threads, and with the build before. Most also ran in an `Executor(1)` whose worker is killed, and in a pool inside a pool or a task.
The tests are in `tests/bugs/test_patched_pools.py`.

Three regressions are mended:

- A lambda or closure of the script's was packed apart from its patch, so what it closed over was a second copy, with no error. It now stays in the patch, and only its globals are those of the calls.
  Under Dask, two such functions no longer shared their globals. Without an initializer they now travel as they do to tasks.
- The stand-in for a value that cannot be sent could not be unpickled. An inner pool then refused the whole object that had it, and an `Executor(1)` broke when its worker was lost.
- One change to a module that no call imports kept every dropped object alive, so a file stayed unflushed. A worker now keeps only what the waiting patches can lead to.

Two regressions are left, since the right program looks the same as one that the patches have mended:

- A client that cannot be pickled raises, in place of `None` and also of the import's own client, event or stream in an object or a dict.
  To keep the worker's own, as before, is silently wrong for `if OVERRIDE: ...` or for a client with another address.
- A set-up of a library is skipped if it is noted in a default's dict or a decorator's list, or by an object with a lock. That is W86, for notes that pools did not get before.

An older bug, [since narrowed](#outcome): a pool's worker did not pass on the changes to a module that it has not imported itself.

## Generators under Dask

The review also found that each of Dask's workers repeated the draws of an unseeded generator in a closure or a default, if the driver had drawn from it. A global one did so before the patches.
Dask's reference is not a fork, so its patches now treat generators as those of tasks do (`is_for_a_fork`). The tests are `draws_of_an_unseeded_default` and `keep_their_own_generator`.

The cost is that of tasks ([W38](W38-generators-of-modules.md)): a graph ignores the seed that the driver has given to a module's generator. With that seed, every worker drew the same numbers.
A generator that the script puts in place of `None` stays behind too, and a new object with a generator in a module's dict raises where a call uses it.

## The set-ups that need opposite answers

In each of these the driver has run `set_up` once, and the note is in a default's dict, in a `once` decorator's list or in an object with a lock. The notes look the same, and only the effect differs.

| `set_up` | The note travels, as now | The note stays, as before the patches | Test |
|---|---|---|---|
| Sets a logger's level | The call has the old level | Right | `set_up_that_runs_on_first_use` |
| Begins a report, to which the driver then adds a row | Right | The driver's row is erased | `set_up_that_has_begun_a_report` |

Both rows were run on both builds, and both faults are silent. A fork is right in both because it copies the library too, which [W86](W86-effects-that-ran-once.md#a-fifth-attempt) has tried.
The note goes on travelling, since the other choice loses data. A `once` list with only constants in it, such as `None` or `True`, stays behind on both builds, and so has the other fault.

## Outcome

Fixed for a pool inside a pool (`only_the_innermost_call_imports`). A pool's worker now passes on the patches of the modules that it has not imported, and those that their imports found.
If such a patch has one of the script's functions or classes, the inner call raises where it uses that variable. The tests are `an_inner_pool` in `tests/bugs/test_remaining_changes.py`.

The rest stays open:

- **A task that a pool's call submits** still misses those changes (`the_task_of_a_pools_call`). This was found with the fix. Passing the same patches on to such tasks was tried, and mended the case.
  But those of an Executor include generators, so two tasks then drew the same numbers from one that the script had made with no seed. It was not kept.
- **`set_up_that_runs_on_first_use` and `once_with_no_result`** have no fix: see [the two libraries of W86](W86-effects-that-ran-once.md#outcome).
- **`plugin_that_came_after_it`** was tried in two ways. To keep a patch's first undoing mended nothing, since the plugin's entry is there by then. To give a late import the registry as its own import had left it mended the case.
  But if one module has imported a plugin and then its reader, and a task imports the two by name, the reader then missed the plugin's entry, with no error. Imports inside another share one record of what they found. That program is right today, so the change was not kept.

## Review of the outcome

Pools were nested two and three deep, and inside a task, with a changed number, function, handle, lock and large array. No regression was found.
A call that gives a module one of the script's functions, and then uses it two pools further in, gets an error unless the pool between has imported that module. It used to get the import's value.
