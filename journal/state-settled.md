# Settling the wrong answers that need no fault

## The problem

After [the checked rule](task-state.md) was built, some 35 rows of the known issues still gave a wrong answer with no fault, and two were regressions.
Each was to end in one of three ways. It is **right** or **raises** with a remedy. Or it is a **limit**: no check in Python can tell it from a sound
program, and Ray and loky give our answer. Or it is **open**, after an attempt.

## The table

It has every such row of c2763174, and those found since. A test is a file or a pattern for `pytest -k`. *Limits* is `tests/support/limits.py`.
Its 16 programs gave our answer, and not one process's, on both Ray 2.61.0 and loky 3.7.0. A row that is marked as a limit has the cause of one of them, but its
own program was not always the one that was run. Outcomes from before this page are taken from [task-state](task-state.md), [surroundings](surroundings.md),
[state-tests](state-tests.md), [pools-and-state](pools-and-state.md), [script-copies](script-copies.md) and [checked-copies](checked-copies.md). Where those disagree, this table holds.

| Bug | Subject | Outcome | Test |
|---|---|---|---|
| R41 | A set-up's flag in a singleton, a default or a list | Raises | `set_up_beside_data`, `runs_on_first_use`, `once_with_no_result` |
| R41 | An unread variable, an array under a series, a late plugin | Right or raises | `collects_its_handles`, `series_over_an_array`, `plugin_that_came_after` |
| R41 | The task of a pool's call | Right | `task_of_a_pools_call` |
| R41 | An unused plugin writes natively or runs a command | Raises, and the rows are kept | `test_imports_of_plugins` |
| R41 | The same, where neither the kernel's count nor a name shows the file | **Open** | `empty_a_file_that_nothing_names` |
| R41 | A script's function inside a module's object | Right in a pool. **Open** in a task. | `holds_inside_other_objects`, `function_that_a_module_holds_is_the_tasks` |
| W86, W258, W224 | A module's or a library's flag | Raises | `W86`, `W258`, `test_drivers_surroundings` |
| W106 | The script's flag | Raises if the library's change is public. Otherwise a limit. | `W106`; Limits |
| W182 | Variables for the driver alone | Raises if a library's function has set it too. Otherwise a limit. | `W182-mark`; Limits |
| W112 | A flag in the environment, with the function as an argument | Raises | `W112-flag` |
| W112 | A child changes its parent's precision; a parent resets a counter | Right | `W112-again`, `test_one_process` |
| W112, W170 | A task leaves a setting; a parent sets up a library or registers a class | Limit | `a_limit_of_running_in_several` |
| R142, R43, W38, W42, W82, W105, W109, W131, W244, W24, W83, W101 | A module's variable differs | Raises | `test_sent_state`, `test_modules`, `test_risk_programs`, `test_generators_and_subclasses`, `test_import_guards`, `test_what_stays_the_drivers` |
| W107 | A setting beside a pool's cache | Right | `W107` |
| W170 | A changed result of a cached function | Raises. A limit if the task evicts it. | `test_one_process`, `test_copies_of_globals`; Limits |
| W256 | A wrapper that cannot be sent; a mock's new value | Raises; right | `wrapper_that_cannot`, `mocks_new_return` |
| W311 | A held function assigns the script's global | Raises | `function_in_a_module_assigns` |
| W153, Q1 | A change while a pool is open | Right. An `Executor(1)` raises. | `spread_ladder_in_one_executor`, `after_a_pool_has_begun` |
| W22, Q2 | The script has a part of a module's object | Right in a task. **Open** in a pool, and for a view of an array or a member of a set. | `test_parts_of_modules`, `script_holds_a_part`, `part_of_an_imported_object` |
| Q3, W330, W100 | A module's seeded generator | Limit | Limits, `common_random_numbers`, `graphs_that_draw` |
| Q4 | A look in `sys.modules` | Right if the code names the module, or the program has assigned to it and the code uses `get`. Otherwise a limit. | `configuration_found_by_name`, `test_parts_of_modules`; Limits |
| Q5 | A library's list is changed in place | Raises | `extra_holiday_in_pandas` |
| Q6 | A warning filter that raises | Right | `fit_falls_back_on_a_warning` |
| Q9 | A task leaves a module's object changed | Right if the script's code changed it. Otherwise a limit. | `and_the_driver_resets_it`; Limits |
| W5g | State inside a library; a look in `__main__` | Limit | Limits |
| W2 | A library's generator as an argument | Limit, as any argument is a copy | `is_a_copy_as_an_argument` |
| W141 | An import before tenure's, under another decimal context | Raises if a public number shows it | `came_after_its_import` |
| W259, W141 | A module that only tasks import, under a later setting | **Open** | `only_tasks_import_has_the_settings`, `only_tasks_import_keeps` |
| R60 | A preloaded module misses an assignment | Right | `makes_to_a_library` |
| R83 | A preloaded module has read a file natively | Right for a plain variable. **Open** for an object. | `has_its_file_as_it_is_now`, `old_file_in_an_object` |
| W96, R193 | A pool's late or early import | Right or raises | `late_import`, `only_a_graph_imports` |
| W304, W232, W301, R169 | Reloads and moves | Right | `test_files_of_imports`, `test_drivers_surroundings`, `test_tasks_that_move` |
| W300, W169, W40, W154 | A directory or a file that the node lacks | Right or raises | `test_drivers_surroundings`, `test_shipped_code` |
| W91, W134, W302 | An import writes a file | Raises | `test_files_of_imports`, `W134` |
| W155 | The same through a shared connection, or native code that writes data to a disk | Raises, and the rows are kept | `W155-threads`, `test_imports_of_plugins` |
| W155 | Native code only empties a file that nothing names | Limit. So is a write to a database's server, which was not run. | Limits |
| W223 | The caller removes a task's directory | Raises when the task asks for it | `W223-removed` |
| W223 | The script's cached function has read a relative path | **Open** | `W223-cache` |
| W23 | Native code reads an old checkout | Raises | `unwatched_checkout` |
| W331, R33 | Package data that the driver has rewritten | Raises. **Open** for a subprocess whose command does not name the file. | `does_not_read_the_first_version` |
| W84 | A read after appending to an ignored file | Raises | `reads_the_drivers_rows_too` |
| W15 | The size of an ignored file | Raises for a command. **Open** for a library. | `does_not_get_a_wrong_size` |
| R182 | Odd characters in a node's folder | Right for a subprocess. Python's `glob` raises. | `with_a_colon`, `finds_its_data_in_an_odd_folder` |
| W39 | The globals of a result's code | Right or raises | `test_one_process`, `test_checked_copies` |
| R39, W21b | A function's text or new attribute | Right or raises | `test_checked_copies`, `new_attribute_of_its_function` |
| R143 | An argument keeps a global's object | Right | `has_been_given_another`, `late_entry_of_a_large_global` |
| R168, R165, R166, W54 | Attributes, items and slots of copies | Right | `derives_from_a_librarys`, `what_append_gave_it`, `metaclass_is_a_modules`, `attribute_of_a_frame` |
| R115, R191, W5 | NumPy's NaN, `copyreg`, overlapping slices | Right | `argument_finds_numpys_nan`, `has_told_copyreg`, `slices` |
| W171, W174, W176 | `__new__`, circles, hooks | Right or raises | `test_checked_copies`, `in_a_circle_with`, `a_hook_registers_a_class` |
| W164, W175, R44, R144 | The globals of `put` values and of installed tasks | Right or raises | `test_copies_of_globals`, `definitions_from_a_file`, `sentinel_for_a_default` |
| R164 | A module that the script has made | Raises | `only_if_it_is_a_stub` |
| W168 | A global that only an argument names | Limit | Limits |
| New | Rings in a set | Raises | `rings_of_equal_objects` |
| New | A key that equals only itself | Raises in a `put` or a pool's call. **Open** in a result. | `test_checked_copies`, `key_that_comes_back_in_a_result` |
| New | Instances with one `__dict__` | **Open** | `instances_with_one_dict` |
| R151, R8, R13 | A fork that a pool's call leaves; refused rebuilds | Right | `left_fork_finishes`, `added_a_cache_to_it`, `no_room_for_a_copy` |
| R10, R14 | A result that cannot be made again alike | The rebuild raises, and `keep=True` avoids it | `encoded_traceback`, `divided_by_the_cores` |

With these changes the 37 ordinary programs all pass. Of the state matrix's 314 runs, 2 are silently wrong, 184 raise and 128 are right. Both wrong ones are the limit about `__getstate__`.

## Plugins

A worker must import a registry's plugins, since nobody knows which a task will use. So the import has to be harmless.

| Option | Outcome |
|---|---|
| Import none, and raise | Every program with a registry would need a line. Reasoned. |
| Landlock or seccomp around the import | Neither can be lifted afterwards, and an import on another thread can deadlock on a module's lock. Reasoned. |
| Count the thread's `write` calls in the caller | A `print` counts too. |
| **Count its calls and its dirtied blocks, unless Python's own files explain them** | Chosen. One byte from PyArrow to a disk counted 8 blocks. A bare truncation counted none, and nor did a write to `/dev/shm`. |

So the search for names stays, and now joins the folders of the job's modules to the module's literals. A plugin that runs a command or connects to a server is refused outright.
A SQLite connection that cannot have an authorizer is made read-only until the import ends.

## What a task leaves

In Q3 and Q9 the driver writes the values that it already has, so its state is the same with and without that line, and one process's answer is not. No check can choose.
A fresh worker after every change by a task would be right for Q9. But two alternating functions that each call `config.load()` would then start a worker for each task.
So only an object that the script's own code seems to change costs a worker. Raising whenever a task draws from a module's generator would refuse the tasks that seed it first,
which is the remedy. These were reasoned, and not built.

## Libraries

Comparing all of a library's variables would raise for its lazily filled tables. Each module's plain variables are now copied as its import ends, which took 14 to 21 ms
beside pandas, SciPy, scikit-learn, PyArrow and QuantLib, whose imports took about 2 s. They are compared only where there is a second sign: a flag in the script, an import before tenure's, or preloading.

The first comparison of private constants turned preloading off for real libraries. Four variables differed between two imports: three lists made from sets, and a random name in a private module of joblib.
So private lists have no order, and private modules are left out.

Reading the script's source used to choose which keys and attributes a `send` carried, and an object was compared only by its class. Now `send` carries exactly what it names,
the source only chooses what is compared, and the comparison is by digest.

## Files

One watch on opened files now serves old checkouts and changed package data. It has no limit on folders, and uses inotify where fanotify is refused. inotify also reports other processes,
which can only cause an error. Using it everywhere would catch subprocesses too, but would fail every task that runs beside a guilty one.

## A second pass over the open rows

This section replaces the table's outcome for these rows.

| Row | Now | How |
|---|---|---|
| A small process id | Raises | The threshold of 300 is gone. A count that equals a container's id by chance raises too, and `send` answers that. |
| R41's plugin | Raises, and the file is kept | See below. **Open** for a system call that no library links to, as through `ctypes`. |
| W15 | Raises | The same mechanism reports a native `stat` of a placeholder. A library that only lists such a folder now raises too. |
| R83 | Right | The same mechanism gives the files that a preloaded import has read natively. |
| Q2 | Right, or raises | Pools find a module's parts as tasks do. A slice is taken again of the worker's array, if that has the same layout. A member of a set is found by its digest. A part that cannot be found raises, where it used to stay a copy. If the call's code does not name the module, the part is a copy, and the call raises if it changes that copy and has imported the module too. |
| W331 | Raises | Opens by other processes count if the task has had a subprocess. A pool's call carries the list of changed files. |
| W223's cache | Raises | All results are compared, but only for a cache that had entries when the script moved. |
| One `__dict__` | Right | If `__init__` assigns `__dict__`, the copy is given the dict itself. |

Three rows had one cause: native code raises no audit event. These were the ways to see it.

| Option | Outcome |
|---|---|
| Rehearse a plugin's import in a confined fork | It doubles the time of the import, and a fork beside a library's threads may hang. Reasoned. |
| A seccomp listener | It cannot be lifted, and a process can have only one, which confinement needs. Reasoned. |
| A placeholder whose `stat` fails | A reader that skips such entries would miss the file with no error, which is worse than a wrong size. Reasoned. |
| **Refill the libraries' slots for `open`, `stat` and the like in their global offset tables** | Chosen. It covers every thread and file system. Only a worker that imports a plugin or has a placeholder, and a fork server that preloads, does it. |

The first test of it still lost the file. A refused import was tried again, and the second try no longer counted as a repeat, so it had no guard at all, even against Python's own `open`. That is mended.

The expected failures of these rows are ordinary tests now. `W223-cache` must raise, and be right once the cache is cleared.
W259, QuantLib's date, a key in a result and a function that a module holds stay open, each with a test.

## What is left

- **W259** is no limit, since loky sends no assignment and so agrees with one process. An earlier fix [broke two right programs](bugs/W259-late-import-that-runs-again.md). Having workers report their first import to the driver would
  make late imports wait for a paused driver, and was not built.
- **QuantLib's date during a late import.** A worker repeats the import with the date of its time, so a task's live curves are built again, and may raise for a missing fixing. Nothing was tried for the job's own modules.
- **The size of the code.** The goal was 3,500 fewer lines in `_state` and `_code`, and they grew instead. What could be removed for an error, such as the copies of PyTorch's generator
  and the imports beside threads, came to a few hundred lines, and each would have refused programs that are right.

## The tests

| Test | Change |
|---|---|
| `…for_a_plugin_that_no_task_uses[function]`, `[class]`, and `…registry_that_no_task_reads[after]` | They were expected failures, and demanded that a marker be absent which one process has. `test_imports_of_plugins` replaces them with the same three ways to register, a real report, and a check of its rows. |
| `W106-global`, `W106-attribute`, `W112-flag`, `W182-mark`, `extra_holiday_in_pandas` | Expected failures before. Each must raise, and be right with its remedy. |
| `W223-removed`, `came_after_its_import[before tenure]`, `finds_its_data_in_an_odd_folder…[bracket]` | Expected failures before. Each must raise with its remedy in the text. |
| `…only_tasks_import_has_the_settings_of_each_call` | Its assertion stays, and one process's answer is an expected failure beside it. |
| `…several_processes[the script keeps the result of its own set-up]` | It pinned a limit. As `W106-result` it must raise, and be right with `setup`. |
| `part_of_an_imported_object` | It pinned a limit, and must now equal one process. |
| The `[undeclared]` cases | The `StateError` must end the program. 570 of 575 passed at once. The other five caught the error in their own helpers, which now raise it again. |
