# Undoing a task's changes

## The problem

A task must behave as a fork of its caller. Before this, a change to the script's globals or to a cached result reached later tasks in the worker (known-25, desk-2), and so did a change by an item of a batch.
A change to a module or a setting was safe, but cost a worker. On two CPUs, 10 tasks that filled a module's dict beside pandas and SciPy took 5.7 s. A changed per-worker object was dropped, with its temporary folder (traders-1).

## The design

`digests/ledger.py` finds, names and undoes changes. It serves the modules, each function's script, each per-worker object and cached results. `surroundings/leftovers.py` decides whether an undo is safe.

**The ledger has no walker of its own.** The prototype's had one, and took a shallow copy of every container. This one reads the graph that the digests read. `Parts` already holds each container's old items in order to compare them,
so `Parts.changed` gives the undo its old contents with no second copy. Only arrays are copied: 8 MiB each, and 64 MiB in all. After an undo the ledger checks again, and any difference costs the worker.
It replaced `WatchedValue` and the second `Reader` in each worker.

An undo is refused if something that lasts may depend on the change:

| Case | How it was found |
|---|---|
| A variable that is tested and then filled | The design. `guards.py` looks for it in bytecode, by names, through local aliases and two levels of calls. |
| Any change beside a `local` flag, or beside a flag in a pool's script | By reasoning. With `if not READY: TABLE.update(...)`, a local `READY` would last while `TABLE` was undone. That was right before, since the worker was replaced. |
| Rows that a thread or an exit handler has yet to save | By reasoning. To undo them would be a new loss. |
| A change inside a library's object | Its attributes may mirror a file or a socket, as a `ZipFile`'s list of members does. |
| An option that a library's import has set | The import will not run again. |
| A cached function that returned `None` and must be emptied | Its cache is the flag of a set-up. |

A set's order depends on its history, and a digest does not show it. So an undo tries two histories, and fails if neither gives the old order.

### Seeing a result as it is cached

A result must be digested before its caller can change it. The prototype replaced `functools._lru_cache_wrapper` with a Python function. That would break `isinstance` tests on it, and add a frame to each level of a recursion.
`observed.rs` swaps the function inside an existing wrapper instead. Its first version still cut the depth on Python 3.11 from about 500 to 330, since Python counts a native call too. It now takes that count back.

Results are not held during their task, since a bounded cache may evict large ones. Digests may take half of a task's time. Past that, the new entries are dropped, as they are cheaper to compute than to check.

The first version had one table of results for the worker. It would have kept every function's globals alive through their cached instances, so each region now has its own.

### Batches

One set of `Signs` follows each item. If it takes over 0.1 ms, it follows slices of items instead, and a slice that has changed anything is run again item by item. That misses a change which a later item of the slice reverses exactly (ledger-41).
To check each item regardless would be right, but a module of a million objects takes about 10 ms to check in a container, for items of a microsecond.

After a change that cannot be undone, the remaining items go to children. A batch whose every item makes such a change therefore costs a worker for each item. To let them share the worker would make values depend on the parts.

### Large objects

`probes.py` gives a library's object a quick test after its second full reading: the parts under it, the checksum of its pickle, or a Polars frame's buffers beside a clone. Arrow's tables count as constants in a worker.
A frame with an `Interval` or a time zone of dateutil's looked changed after every task, since pandas makes those cells anew at each reading. Such children are now compared by their digests.

### A second build

A builder that ran again for another function could empty a file through native code (the rest of traders-1). A second build now runs under the guard that repeated imports have, and a refusal sends its task to a fresh worker.

## What each part gains and costs

Two CPUs of a machine at load 50, best of two to five runs, so trust only large ratios. The second column includes the other changes of this stage to draws and namespaces.

| | b2aa64cc | Now |
|---|---|---|
| 100 tasks that fill a module's dict | 1.8 s | 0.005 s |
| 10 such tasks beside pandas and SciPy | 5.7 s | 0.001 s |
| 100 tasks that change the script's dict | 0.002 s, and wrong | 0.008 s |
| 100 tasks with a lazy singleton that calls `sleep` for its effect, so is no memo | 0.05 s | **4.1 s** |
| Empty tasks a second | 82,000 | 72,000 to 76,000 |
| Tasks a second whose global has a handle, so that each needs a new ledger | 15,000 | **3,600 to 4,100** |
| Tasks a second whose argument brings globals | 5,200 | **2,500**. The ledger is about two fifths of that time. |
| Empty items of a batch a second | 6.7 million | **1.3 million** |

The check after each item first cost twice as much. It read the directory and the umask, which are now read once a task.

In single runs, 600 tasks beside a fitted model took 3.7 s, and twelve Dask graphs with a module of the job 3.2 s. The design's study had over 40 s for each.

## Not done

- `_per_worker/ties.py` and `edits.py` remain, for what a *builder* changes in the script. They make a builder's changes again for each task that has its object, and the ledger can only undo.
- `Watch`, `Checksums` and `Version` still answer "has this changed?" in the caller.
- An `Executor` keeps the script's globals from call to call, and the calls of a pool's `map` in one task see each other's changes to modules.
- Modules that hold an open file or an object with `__del__` are compared by digests, and nothing in them is undone. To hold such an object would put off its closing.

## Proofs of the limits

Each is two programs, or two histories, that look alike to the runtime and need different answers. `tests/support/limits.py` pins each answer.

**known-26: a caller's state inside a library.** Program A calls `lib.set_mode(1)`, which writes a static variable in C, and then submits a task that calls `lib.mode()`. Program B calls `lib.log(1)` instead, which sends a message.
Both leave the same Python objects, and the same trace of one native call. A fork gives A's task 1. A worker on another machine can give that only by repeating the call or by copying the library's memory.
To repeat it would send B's message again from each worker, and B's call may as well be a payment. The memory has addresses, descriptors and threads that mean nothing elsewhere. To raise after any native call would refuse every program.
So only the program can say which calls to repeat, and `tenure.setup` is how. This does not cover a library written in Python, such as `calendar`, whose variables could be compared.
There the proof of known-37 applies instead: a library's caches and its settings look alike, and nobody has declared them.

**known-25, the native part.** Task A calls `quote.setValue(2)`, and task B calls `quote.value()`. Each is one native call that leaves the same Python objects. After A the worker must be replaced or undone, and after B it need not be.
The library's heap differs after both, since reading fills caches and moves the allocator. So the only right rule is a new process for each task that has called native code. That is `max_calls=1`, which is the way round.
As a default it would cost a worker for every task, and a per-worker object could not exist. A fork for each task was measured at 6 to 139 ms, and hung once its parent had used Polars.

**known-37: a wrong `local`.** In program A, `TABLE` is a cache, and the driver has stored `TABLE[1] = 5`. In program B it is a table of overrides with the same entry, and tasks read `TABLE.get(1) or compute(1)` in both.
The declaration, the history and the code are the same. Only `compute(1)` decides, by returning 5 or not, and it may take hours or differ harmlessly, as a connection does. `local` is the user's statement that no such difference matters,
so a runtime that checked it would refuse the programs that it exists for. The native parts of a per-worker object are known-25's.

**A cache whose key omits something.** Task 1 stores `CURVES["EUR"]`. Task 2 sets a date, reads that entry, and puts the date back. In program A, `build` reads the date inside a native library, and in program B it does not.
The runtime sees the same calls. A fork gives A's second task a new curve. To recompute an entry whenever anything may differ from its first task is to have no cache, since the date may as well be a file or a clock.
A plain loop gives the stale curve too.

**The second reading** accepted known-37, and the others only in part. Those of known-25 and known-26 stand for native state, and not for a library written in Python. The last stands for native settings and files.
It was refuted for a change that the runtime can see, since such a task could be run again with the cache emptied. That part stays open as ledger-42.

## Tests that changed

| Test | Why |
|---|---|
| `test_the_driver_names_a_variable_that_keeps_costing_workers` | Its `setdefault` is now undone, so it uses a list that is tested and then filled. |
| `test_a_task_that_only_uses_an_object_costs_no_worker[defaults]` | Its change is now undone, so the step that must cost a worker sets the umask. |
| `test_a_function_keeps_its_state_beside`, `test_cancel_does_not_fail_the_next_task_of_the_same_worker`, `test_a_function_keeps_its_state_while_the_driver_collects_its_handles`, `test_a_function_that_mentions_a_view_keeps_its_state_after`, and several cases of `test_one_process.py` | They count calls, or keep a query, in a global of the script. That is now declared `local`. |
| Two programs of `test_state_programs.py`, three tests of `test_own_state.py`, one case of `test_module_state.py` and three tests of large tables in `test_sent_state.py` | A memo that the driver has filled needs no remedy now. |
| `test_a_table_is_not_read_again_after_a_task` | It uses the ledger, and allows two readings before the quick check. |
| `test_a_table_that_is_slow_to_check_is_local_unless_the_driver_has_changed_it` | Its frames are now quick to check, so it gives them a null, which makes them slow again. |
| `test_an_actors_call_costs_no_digest_of_a_global_that_its_argument_reads` | Removed. It patched a module that no longer exists. |
