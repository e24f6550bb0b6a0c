# R41: tasks missed a module's setting that they reached by an unusual route (open)

Found by a tester, in the review of e9aff426. A trade's property missed `config.RATE = 0.05` if there were 500 to 1,000 trades. Seven other routes missed it too.

## Cause

A change travelled only if a search through the names in the tasks' code came to its variable. Where that search ran out, nothing was said.

## Fix

Every change travels, as a patch to the objects that the imports made. This replaces the packing of whole variables for tasks. [Pools have them too](R41-patches-for-pools.md).

| File | What it does |
|---|---|
| `_heap.py` | As an import ends, notes each object that it made, with its parts and an address: a module, and the names and keys that led to it. |
| `_edits.py` | Compares. An object with an address is edited in place. A position in a list is no address, so a changed item travels as a copy, and all its holders are edited. So does data from a module that the worker would not otherwise import. |
| `_patches.py` | Pickles one variable's edits. Unchanged objects go by address, so locks, connections and generators stay the worker's, and one object stays one. |
| `_patching.py` | A worker patches a module as it imports it. Each import has the patches that the caller's import had. |
| `_first_use.py` | The older guesses about flags, logs and large caches. |

A change that cannot be pickled or loaded arrives as a stand-in, which raises when it is used and names the variable. These stay the worker's, with no error:

- what `_first_use.py` leaves, and a flag that only one function has;
- a generator that has been drawn from or replaced;
- what cannot be pickled, if it has filled an empty place that the module's own code fills, or is itself a connection or the like;
- a wrapper with the name of the function that it replaces, if it cannot be pickled, or a cached set-up may install it again.

The search through names is now only a hint. A variable that it does not find is sent for 8 values or 64 MiB, and not at all if it has handles.
After that it is a stand-in too, so a driver's list of results costs no worker for each call.

## Tests

`tests/test_patches.py`, and the nine cases of R41 in `tests/bugs/test_modules.py`. In a matrix of 157 programs, the silently wrong runs as tasks went from 54 to 11, and no right run became wrong or an error.

Four tests were changed. Two expected an error for a new object with a lock, which now travels, so they have a socket instead:
`does_not_pass_over_added_objects` and `old_object_if_the_new_one_cannot_be_sent`. Two pinned that a variable which no code mentions costs no worker at all. "a word in prose" now allows fewer than 15 workers for 20 values,
and "what the driver loaded for itself does no harm" adds its first handle before the calls that it counts.

## Still missed

Changes inside a queue, a thread-local, a `ContextVar`, a weak dictionary, a database in memory and the results in a `functools.cache`, as before ([W5g](W5g-changes-that-are-not-seen.md)).
An import sees later values, as before, where the earlier ones had handles or took over 256 MiB.

## Cost

The driver's, before and now, on a busy machine, for state that no task reads. Workers pay for the import too. The first call, and each after a change, reads everything.

| The job's modules have | Import | First call | Each call | Memory |
|---|---|---|---|---|
| A few functions in each of 30 | 0.06 s, 0.6 s | | 15 µs, 90 µs | The same |
| An array of 80 MB | | | 12 µs, 12 ms | The same |
| 100,000 instances | 0.6 s, 1.5 s | 0.1 s, 1.9 s | 65 µs, 28 ms | 65 MB, 167 MB |
| A dict of 3,000,000 numbers | 2.8 s, 9.7 s | 0.3 s, 7 s | 61 µs, 420 ms | 440 MB, 690 MB |
| A counter that the driver's loop advances | | | Nine more workers in all | |

That table is from before this mend. **The test suite's own driver has 111 modules, and each of its calls took 30 ms**, so nine tests that make tens of thousands of calls ran out of time.
Most of that was the pickling of 419 small objects of libraries. One that has only plain parts is now watched by those, all parts are compared in native code (`parts.rs`), and a plain array is only hashed.
The price is that an object of the standard library counts as unchanged while its parts are, whatever its reducer reads.
And a test's driver no longer has the other files' test modules (`only_this_files_modules` in `tests/conftest.py`), as when that file is run alone. No test's workload or limit has changed.
With the 30 modules that remain, that takes 60 µs of each call. Nobody else has read the last version of `parts.rs` and `_numbers_of`. **So every call still pays for all that the job's modules hold.**

A worker imports the modules whose functions, classes or connections a patch refers to, except as the review says.
A task that reads a stand-in by an unusual route raises, also where the old value would have done.

## Review

A tester compared 60 programs with one process and with the build before the fix: settings, registries, memos, loggers, lazy tables and connections, threads, arrays and frames.
Results that were rebuilt after a killed node had the changes of their own time. The tests are in `tests/bugs/test_own_state.py`. The earlier build was right in all that follows.

Mended:

- **A decorator's notes travelled.** With a hand-written `memo`, a loop that called the function and submitted it started a worker for each call, and 8 arrays of 24 MB cost the driver about 1 GB.
  A set-up under `memo`, `once` or `singleton` was skipped in silence, and an expiring connection was `None`. What only a decorator's wrapper has now stays the worker's, like a `functools.cache`.
  Up to 8 small results that can be changed still travel from a driver, unless one has a logger, a connection or a generator. Then tasks miss the driver's settings in them, as before the fix.
- **A list's items that connect on first use** made tasks raise, once the driver had used one. Such a connection no longer counts as a change.
- **Workers imported a driver's module for a registry that no task reads.** They wrote to its log again or waited for its file lock, and a program whose module submitted a task never ended.
  Such entries are now stand-ins, which raise. A worker still imports the module if a task's code may import by any name, or if the entry is a lambda or needs a copy of an instance.

Left:

- A decorator's singleton that has data and has also set up a library: tasks skip the set-up. It looks the same as one whose settings the driver has changed (`set_up_beside_data` and `control_settings`).
- A function that both the driver and tasks call keeps a memo in a default, counts in its own attribute, or takes ids from an `itertools.count`. Each call after the driver's starts a worker.
- A task that the search does not follow raises on a variable that has been refused, though its own would do: a lazy table of over 64 MiB, or counts that an unpickled model updates, from the ninth value on.
  A module's own thread dies in the same way if it reads its own list of samples.

## Review of costs

A second tester read the changed tests, and tried large data and the limits. The tests are in `tests/bugs/test_patch_costs.py`. All the finds are regressions.

| Changed test | Verdict |
|---|---|
| `does_not_pass_over_added_objects` | As strict: a socket cannot be sent. The original's three objects with locks now have a test that expects their values. |
| `old_object_if_the_new_one_cannot_be_sent` | As strict, for the same reason. Its original is in that test too. |
| "a word in prose" | Weaker. The original is `only_a_docstring_mentions`, and fails with 6 workers for 6 values. A limit below 8 would make more sound programs raise. |
| "what the driver loaded for itself does no harm" | Weaker, and it pinned an answer, not only a cost. The original's last step is `collects_its_handles`, and fails with `[1, 1, 2]`. The stand-in is a change, so it needs new workers. |
| The marks that were removed from `open.txt`, `test_remainders.py`, `test_risk_programs.py` and `test_sent_state.py` | Stricter: those cases must now pass. |

Mended:

- **A task read its worker's log in place of the driver's**, with no error, if an earlier task had only added to it. The caller now compares again when code comes to read a log.
- **A patch that could not be applied lost its module's other patches**, with no error: the import failed, and the next had none. A read-only view of a changed array was enough.
  Such a view now travels as a copy, and any other such patch becomes a stand-in.
- **A driver kept a copy of a changed table for each later import**: 860 MB for 96 MB and 8 imports. Equal patches are now shared.
- **A sliding window was copied out** at import and at each call: 800 MB for an array of 3 MB. It now counts as a view.
- **Each task that filled a cache and made a call read all the modules' objects**: 3 s beside 30,000 lists, for 10 ms before. So did every task that made a call, once its worker had spent 20 s on watching.
  The worker now keeps its watch. If it leaves a cache out, it serves only calls that reach the same names, so tasks that call several functions may still pay.

Left, besides the two weaker tests:

- After 20 s of watching, a table that had never changed was refused. That limit is deleted, with the test that pinned its error, and `has_never_changed` requires the value. So each call pays for the watch for good.
- A counter that the driver and a task both advance is refused from its ninth value, if the search does not find the task's function.
- The limit of 8 values is for each variable and each process. New variables cost workers without end, and 80 parents that each set one variable had their children in 26 workers, for 5 before.
- An import's earlier values are sent even if no task reads them, up to 256 MiB for each variable.
- Time spent on reading everything after a change counts towards no limit, even if that change stays behind.
- A plugin that has registered an instance is still imported.
- An array that has another size in the worker cannot be patched in place, so it is a stand-in. It used to travel whole.

## Review of the watch

A third tester attacked the comparison by parts. The tests are in `tests/bugs/test_watched_parts.py`.
Nearly 80 changes in place were tried on `Watch` alone: libraries' objects, slots, new and replaced `__dict__`s, the order of dicts, bytearrays, arrays and views.
`parts.rs` went through a million live objects of Python 3.11 without a crash. For 3.12 and 3.13 it was only read.

Mended, both regressions with no error:

- **Tasks missed `DONE.append(TODO.pop(0))`**, and the same between two dicts or sets. All parts were compared as one row, so a move to the next holder left it the same.
  A boundary now follows each holder. Comparing 100,000 small holders takes 2.6 ms, for 1.5 ms before. Marking the boundary in `parts.rs` would be cheaper.
- **Later calls missed a thread's change to a library's object**, if it came while a call made its watch. Its digest is now checked after its parts are noted too.

Left:

- A value that moves to an unset neighbouring slot, since the collector skips unset slots. The build before R41's fix missed it too.
- `Watch` does not look into a constant, such as a `dataclasses.Field`, inside a library's object, though the digest does. This was seen only on `Watch` alone.

| Change to the tests | Verdict |
|---|---|
| `only_this_files_modules` | No assertion, workload or limit is weaker: each test runs as when its file is run alone. But the suite no longer happens to try a driver with 111 modules, which is what showed the cost of 30 ms, and the fixture comes with no test that bounds that cost. It leaves the modules of `tests/bugs`, whose names start with `bugs.`. It also changed when every `monkeypatch` is undone, which has been put back. |
| The deleted test of the 20 s limit | Not weaker. It pinned an error for a sound program, and `has_never_changed` requires the value. Nothing bounds the time spent on watching now. The two `after_20_s` cases set a counter that only leads to a warning, so they would not notice a new limit with a counter of its own. |

## Plugins on first use

**The stand-ins for plugins have been [undone](#the-stand-ins-are-undone).** The three other mends stay.

The reviews above found these. The new tests are in `tests/bugs/test_stand_ins.py`. No test was changed.

**Workers imported plugins that no task used.** A registry's patch was loaded whole if it had an instance or a lambda, or if any of the tasks' code had `importlib`.
So a task that kills its node first spent a second on imports, and took more nodes (`poison_task` and `task_stalls_its_machine`, which pass again with four nodes).
Now an object of a module that the worker has not imported is a stand-in (`_deferred.py`), if no task mentions its variable. So is an instance of such a class.
Its first use imports that one module, and any import of the module puts the real objects in the stand-ins' places. The values are in the call's own patch, so a rebuild has them too.

Also mended:

- **`found_by_its_name`.** If a task can import by name, the short strings in a call's arguments count as mentions. They only lift the limits, so the task gets the driver's value.
- **`size_differs_by_machine`.** Every holder of the worker's array is given the driver's. One item used to be repeated to fill the worker's array, with no error.
- **`moved_next_door`.** If an object has an unset slot, the watch checks that the others are still set.

Costs: a patch with stand-ins is loaded by Python's slower unpickler. Where tasks can import by name and anything is held back, each call reads up to 100 parts of its arguments,
and once one has named code, each new function has the modules compared again. Jobs without either pay for one more test of an attribute.

Left:

- A regression: `type` and `is` do not ask an object, so they see a stand-in that has not been used (`not_been_used_yet`). It takes a reader that neither the code nor the arguments name.
  To count every module as named, where tasks can import by name, narrowed that. It was undone as one more guess that imports plugins.
  The stand-in has its class's name and operations, and `isinstance` is right. A loop over a set of stand-ins raises.
- A plugin is still imported if its entry cannot be made without its class, as an exception or an instance of a dict's subclass. So it is before the first thread of a task that can import by name,
  since an import beside a thread cannot have the patches of its time.
- `set_up_beside_data` has no fix that keeps `control_settings`. Both singletons are a new instance with plain attributes in a decorator's dict, and the task reads one attribute.
  The first must be made again, and the second must not. To make it again and then patch it would repeat a set-up that begins a report: see [W86](W86-effects-that-ran-once.md#a-fifth-attempt).
- `collects_its_handles`, the workers for unread changes, and the limits of 8 values and 64 MiB. To fetch each value on first use was considered, and not built.
  A rebuild must have its own call's value, so the driver would keep every version: for a list of results, that is the square of its length.
  And a worker can take a new value in place only if no task has read the old one. The first tasks have the import's own value, and Python reports no read of that.

## Review of the stand-ins

A tester compared about 70 programs with one process and with the build before the stand-ins. The tests are in `tests/bugs/test_unforeseen_readers.py`.

**Ordinary programs met the stand-ins, with no error.** It was enough that a task took its entry point from a global of the script, a `put` configuration or the text `"engine:main"`.
The program needed no `type` or `is`: a dict missed a `StrEnum` or a named tuple among its keys, `dataclasses.is_dataclass` was false, and `match` took another case.
`it is not DEFAULT` was wrong even after `it` had been used, since a local variable keeps the stand-in. A plugin's import also took numbers from a generator that the task had seeded.
Of the first 35 programs, 22 were wrong and 3 raised. The earlier build had 2 wrong.

The reviewer's mends, which were not taken, since [the stand-ins are undone](#the-stand-ins-are-undone):

- **A worker imports the plugins as a task reads a variable that leads to a stand-in**, before the task has the value (`_watchpoints.py`). Of those 35 programs, one is still wrong (`subclasses`).
  The global generators keep their states, unless the task has threads. If a plugin cannot be imported, the read raises.
- **A forked child could not import a plugin**, since it cannot fetch the file. A task that can import by name now imports them before it forks, as before its first thread.

They needed a weaker test: the first read of a registry imported all plugins, where the first use of an entry had imported one.
A worker whose tasks read no registry still imported none, so `poison_task` and `task_stalls_its_machine` passed. Rebuilds after a killed node, and Python 3.12 and 3.13, were right.

Their costs: a worker that has stand-ins reads each module's objects once more. Python does not specialize the reads of globals in a module that has a watchpoint, and a loop of little else took 30% longer.

Left even with them:

- A regression: a task that reads no registry lacks the plugins' other effects (`subclasses`, `library`). The earlier build had them only if the plugin had also registered something.
  To import the plugins whenever a task calls `import_module` would mend that, and would import them in every worker of such a job.
- A regression: `vars(module).values()` looks up no name, and a plugin that reads its registry as it is imported cannot be told from one that registers. Both still get stand-ins (`values`, `plugin_reads`).
- If an array of another size cannot be replaced, only the variables that are that array raise. A view, a default, a `Series`, a cache and a thread-local have the worker's old numbers, as before (`another_size`).

## The stand-ins are undone

They traded a needless import for wrong numbers, and no later moment for the import is safe.
One was considered: a task's first real call of `import_module` or `__import__`. But `getattr(module, name)` and `sys.modules[name]` make no such call.
And a task needs no route at all to a plugin that has set up a library: `has_a_plugins_setting_in_a_library` imports nothing and reads no registry.
It is right before the stand-ins, and gets `None` with them, also with the watchpoints. Its job has the shape of the two fault scenarios':
a registry's module imports `importlib`, and no task reads that registry. So whatever spares their plugins gets this one wrong, unless it knows what an import does.

`_deferred.py` is deleted, and workers import plugins exactly when they did before it. All the reviewer's cases of plugins pass. No test was changed.
The mends for slots, arrays of another shape and names in arguments stay, and so do the pools' patches.

Pools had the stand-ins too, for the objects of a module whose own import uses a pool. A worker then repeated that program on first use, and had its entries twice.
Now a variable that has such an object raises as a whole (`module_that_is_the_program`). Before the pools' patches, workers repeated the program too, without end on a cluster.
The price is an error where that repetition was harmless.

Open again:

- Workers import plugins that no task uses: `plugin_that_no_task_uses[instance]`, and the eight cases of `test_stand_ins.py` that require a plugin not to be imported.
- `task_stalls_its_machine` fails: 5 stalls, and no outcome in 60 s. `poison_task` passed both its runs, but has failed in the same way.
  One of their plugins imports pandas and SciPy, which takes about a second. By `policy/strikes.rs`, an attempt that lasts a second is slow, and [a slow task](../poison-tasks.md) gets 8 nodes.
  That time includes the worker's imports, so a task that really needs pandas should meet the same. [The imports have since been left out](../poison-tasks.md#slow-imports), and both scenarios pass.

## Outcome

Fixed for `changed_array_is_not_stale`. If an array of another shape cannot be replaced, every view, tuple and function with a default that has it now raises where it is used, not only the array's own variables.
So does a view of a part that has not changed. A `Series`, a cache and a thread-local are not looked into, as before (`series_over_an_array`). `tests/bugs/test_remaining_changes.py` has the case of a default.

The rest stays open:

- **`set_up_beside_data`** has no fix: see [the two libraries of W86](W86-effects-that-ran-once.md#outcome).
- **`collects_its_handles`** was tried. A variable that would be refused was left as the worker's import made it, so that it needs no new worker. That mended the case.
  But a task that reaches a growing list through a pickled function then counted 0 items from the ninth on, with no error, where it raises today. So the change was not kept.

## Review of the outcome

No wrong answer was found, and a method's default now raises too. With an array of another shape, two uses that were right also raise: reading another item of a tuple that has the array, and calling a function without using that default.
