# What caches and guards use

## The problem

[Undoing](undoing-a-tasks-changes.md) treated a task's changes as one lump. Any change dropped every entry that was stored beside it, and no change affected an older entry. That gave three kinds of fault:

- A task that changed `RATE` found a curve that an earlier task had computed from the old one (ledger-42).
- A task that appended to a log lost an unrelated cached model, whose set-up then ran again in the same process (draws-2). It also paid for the load each time.
- Whether a variable guards a set-up was read from the order of a test and a store. That missed a count and a list of steps, and it charged a worker for `CACHE.get(key)` or a running maximum, where no library is in sight (ledger-44).

## The rule

`uses.py` answers one question: which variables, objects and libraries can this code get at? It follows objects, takes members of the job's modules and classes by name, and takes all of them if the code has `getattr`, `globals` or the like.

| Who asks | What follows |
|---|---|
| A cache, as an entry is stored | The entry is dropped only if the task has changed something that the function uses. |
| A cache, as a task ends | If the task has left a change to something that the function reads, the cache stops lasting in that worker. If it had older entries, the task is run again. |
| A dict's or an `lru_cache`'s look-up | The same, for a change that the task may yet put back. It checks natively the variables that the function reads, and the first 64 small objects. |
| A guard | A variable costs the worker only if it steers a function that can get at a library which may keep state. `KEEP_NOTHING` lists the libraries that keep none. |
| A `local` flag, an exit handler, a library's daemon thread | They cost the worker only for a change that they can get at. |

## The options that were not built

| Option | Why not |
|---|---|
| Run a task again whenever it has both changed something and used an old entry | Every task that logs and uses a cached model would run twice and load the model. |
| Make every variable that is read anywhere a guard, beside any unlisted library | It is sound. But callers can be followed only by name, so one `main` that draws a chart would make every change in a code base cost a worker, as at b2aa64cc. |
| Undo every cache that is no memo | `METRICS[name] = Counter(name)` raises the second time, and a second `addHandler` doubles each line of a log. |

## Memos

The two shapes were matched by the layout of their branches, so each spelling needed its own case. They are now defined by behaviour: once the entry is there, a hit and a miss must go on alike.
That covers `get`, a caught `KeyError`, constant keys, keys made of whole arguments, and a singleton that is finished after it is stored. `data_flow.py` now reads `bytecode.steps_of`, so instructions have one reader.

## Smaller finds

- `with open(path) as file` leaves a closed file in its module. That counted as open, so nothing in any module was undone.
- A frame is undone from a shallow copy. With pandas 3 that also covers writes in place, since it copies a shared column first. With pandas 2 such a write fails the check after the undo, and costs the worker as before.
- An object that counts its own uses was changed by the task that had cached it, so it never lasted. From the second time on, its first results get a ledger as they are stored.
- An array's `writeable` flag is now watched and put back. A task's subclass, or its `register`, costs the worker (draws-3).
- `send` on a `singledispatch` function replaced its attribute `registry`, which the digest read, and not the table that it uses. The task silently used the default. It now raises.

## What went wrong on the way

The first version caused three silent faults. A flag was undone though the code behind it had patched NumPy or filled a `local` list. A setting that was made behind a `local` memo was put back, which a tester found in the nightly job.
And a cached call that had set `decimal`'s precision lasted, while the precision was put back. Each has a test now.

## Proofs

Each is about what is left of its row. "No better" means no rule that is right on both programs and does not make the ordinary one ten times slower, since that is a bug too.

**known-26, a caller's change inside a Python library.** Take a library with `_ready = False`, `def mark(): global _ready; _ready = True`, and `def price(): _ready or native.load(); return native.price(_ready)`.
In program A the driver calls `native.load()` and then `mark()`, so the variable says that this process is set up. In program B `native.load` does nothing, and the variable is a setting that changes the price.
The bytecode, the calls and the Python objects are the same. To send the variable makes A's worker skip its load. Not to send it gives B another price. To repeat the driver's calls is refused by the native proof, since a call may be a payment.
What is left is to raise whenever a library's variable differs, and ordinary programs meet that. `tempfile.tempdir` is both a setting and the cache of `gettempdir`, and `mimetypes.inited` is a flag.
A narrower rule can always catch one more spelling, such as a setter that calls nothing, but `mark` is such a setter. So only the program can say which it is, with `setup`, `send` or `init(check=...)`.

**known-25, a task's change inside a Python library.** The same library, and a task that calls `native.load()` and `mark()`. To keep the variable gives B's next task another price than a fork has. To undo it makes A's next task load twice in one process.
To replace the worker is right for both. But each fresh worker's first task fills the libraries' caches again, so no worker would ever run a second task. That is `max_calls=1`, and the way round.
To watch the libraries at all has a cost too. A ledger of the 955 Python modules behind NumPy, pandas and `scipy.stats` took 3.1 s of CPU to open, which each worker would pay, and 41 ms to find a change (one run).

**draws-2.** A task passes a variable to a library, as in `lib.f(COUNT)` or `helper(READY)`, and changes that variable. In program A the call shifts native state if it is given the first value. In program B it computes a price from it.
A needs a new worker, and B is a task that sets `config.RATE` and prices with PyTorch, which must not cost an import of PyTorch each time. The runtime sees the same values and the same native call.
To keep the variable, as Ray does, is right for A, and gives B's next task the wrong rate. The rule takes the side of A wherever the code has any sign of a guard. With no sign, it is known-25's native limit.

**ledger-42.** Two tasks each do `RATE = 2; ...; RATE = 1` and read a filled singleton. One reads it between the assignments, and the other after them. At every moment at which the runtime has control, the two have the same state.
The first needs a new entry, and the second must not lose it. To tell them apart takes a check of the modules at each read of a cache. A singleton's read can be seen only by tracing every call for the whole job,
and a check takes from 0.3 µs to milliseconds where a hit takes 0.04 µs. A dict or an `lru_cache` does have a hook for its hits, and is checked there. But a memoized recursion makes millions of hits, so that check must leave out large objects.
Nor can the checks be kept for code that can make the change. The two assignments may be inside any function that is given the configuration, such as `mock.patch.dict` or a native one. So that is every task that passes its configuration on.

**ledger-41.** A variable takes 10 ms to check, and an item takes 1 µs. In batch A no item changes it. In batch B item 5 adds one to a cell, and item 7 subtracts it. Before item 5 and after item 7 the two processes are the same.
So only a check after each item tells them apart, which makes A ten thousand times slower. Assignments, settings and every variable that is quick to check are now checked after each item.
Where the kernel lists written pages, that covers arrays and containers of any size. So what is left is a large variable without that feature, or a library's object that only its reducer can read, whose memory is not known.

**Seeds that come from a counter (rule 8).** A task seeds from `f(COUNT)` and advances `COUNT`, by code that `seed_sites.py` does not follow, or in a generator of its own. Every task then has the numbers that a fork has, which is the reference.
One author wants other numbers in each task. Another seeds every task alike on purpose, and counts calls, with `f` a native function that ignores its argument. The two look alike, and the second must not be refused.

### The second reading

All five rows stay open bugs, since a fork or b2aa64cc did better. No reader has checked ledger-42's case of a setting that is put back.

| Proof | Verdict |
|---|---|
| draws-2, and the seeds from a counter | They hold. |
| known-25 and known-26 | They hold where the variable steers native code. They are refuted for a library with no native call on that path, whose variable could be sent or undone. Those rows stay. |
| ledger-41 and ledger-42 | They first held only in part, since a watch on pages sees a write to an array, and a dict's hit has a hook. As they are stated now, they hold. The check at each look-up was built because of that reading. |

### The last attempt at those rows

No row left the list by a fix. Three became narrower.

| Row | Now right | Still wrong |
|---|---|---|
| draws-2 | A guard that begins as `None`, `False` or 0 is followed through the job's arguments and results. | Any other value that is only passed on. To follow those too would cost a worker for each task that sets `config.RATE` and passes it to a function that checks its sign and uses PyTorch. |
| known-25 | The standard streams, the recursion limit and the limit on an integer's digits are put back. So is a logger's change beside a memo, if no branch can skip it. | A change in code that a cache or a `local` flag may skip, and any other state inside a library. |
| worker-74 | The search for finalizers enters a function's closure and defaults. | An object in a cycle, whose finalizer runs in a later task. A collection after each such task would cost tens of milliseconds, and would miss `weakref.finalize`. |

The first version also put back the limit of a per-worker object's builder, and one behind a flag on `sys`, so later tasks raised `RecursionError`. Another tester found both. A flag that only a library's function keeps is still not seen.
The streams were not made one more of the settings. A task that imports a module inside `redirect_stdout` would then have cost a worker.
The guard's flow takes any parameter for any argument, so it may cost a worker that was not needed. That cost was not measured on a large code base.

ledger-41 and ledger-42 are unchanged. A singleton's read could be traced in just those tasks whose code can assign what it uses. That would pass ledger-42's test, and would leave the case of its proof.

**No proof was found for a library written wholly in Python.** For `calendar.setfirstweekday`, a ledger of the modules that the job names would see the change, and a watch on pages would make its check quick. So that part of known-25 and known-26 is a bug that is too hard, and no limit.

**The order of a set (caller-71).** Python defines `pop` as taking an arbitrary member, and gives a set no order. Take a module with a set of objects that are hashed by address, or of strings, whose hashes differ between processes.
Program A's tasks count the members that pass a test. Program B's tasks make the same loop, with a native function that keeps the first. Both have the same set and the same steps, and only B's answer depends on the order.
A worker cannot have the caller's order, since a set whose table is laid out for other hashes finds none of its members. To raise refuses A, and so every program that loops over a set.
For small integers a runtime could do better, by copying the table and the place of the last `pop` through CPython's private layout. That is the row's own case, so [the second reading](second-readings-for-0.3.md) refuted this proof, and the row stays.

## What was not done

**`Watch`, `Checksums` and `Version` remain beside the ledger.** They ask whether a *pickle* has changed, and the ledger asks whether a *digest* has. A digest leaves out cached properties, `local` attributes and libraries' caches, all of which a pickle has.
So a caller that asked the ledger would send a stale pickle with no error. Both already rest on the same native `Parts` and `Signs`. By reading, about 130 lines of `watch.py` could go if the graph got a second mode, and `checksums.py` would stay for the pools.

**The code grew.** The check of a function's labels was deleted and had to come back, since a `local` count silently restarted without it. Only the reset of a child's globals, the second reader of bytecode and two copies of a walk were deleted.

## What 25,189 lines would take

The nine packages had 31,745 lines, and this work added about 900. So about 7,400 would have to go. Each count is that of whole files, and none of these deletions was tried.

| Mechanism | Files | Lines | What is given up |
|---|---|---:|---|
| Undoing in place | `leftovers`, `regions`, `restoring`, `guards`, `subclasses` | 1,334 | Each task that changes anything costs a worker. Perhaps 300 of these lines must stay to find the change. |
| Caches that last, and memos | `cached_entries`, `lasting_memos`, `memos`, `memo_shapes`, `memo_calls`, `uses`, `data_flow` | 1,622 | Each cache needs `local`, so ordinary programs raise or cost a worker for each task. |
| Random numbers | `draws` | 886 | A seeded generator silently gives every task the same numbers. |
| Libraries' settings | `options`, `quantlib`, `library_values`, `library_variables` | 984 | A task silently lacks QuantLib's date or `decimal`'s precision. |
| Repeating the caller's imports safely | both `imports`, `import_values`, `file_guard`, `native_writes`, `databases`, `registrations` | 1,418 | A plugin's registry raises, or a repeated import empties a file. |
| Parts of globals that values hold | `shared_parts`, `module_parts`, `keys` | 707 | A value's part of a global is a copy, with no error. |
| Libraries' objects in digests | `libraries`, `sql`, `probes` | 536 | Their inner caches raise false errors. |
| Total | | 7,487 | |

So the goal takes about all seven, and each brings back a wrong answer, a false error or a tenfold cost. The only saving found that costs none of those is the 130 lines of `watch.py`.

## What it costs

These are CPU times on a machine at load 130, the best of nine runs, so trust only large ratios.

| | In the driver | In a task |
|---|---|---|
| A hit of an `lru_cache` | 0.07 µs | 0.19 µs on Python 3.14, and 0.29 µs on 3.11 |
| A hit of a memo, with a check at both `in` and `[]` (Python 3.11) | 0.10 µs | 1.1 µs |
| A hit of a memo, with a check only at its test (chosen; Python 3.14) | 0.08 µs | 0.37 µs |

**The slower items of a batch (ledger-45) were traced, and not mended.** Of the 1.25 µs that the check after an item took there, the settings of `decimal`, NumPy, `sys.argv` and the warning filters took about 0.7, the modules and the script 0.3, and the generators 0.2.
The generators are now checked natively, which gave no gain that could be measured: an item took 1.7 µs of CPU at best, against 0.6 µs at b2aa64cc.
The slower empty tasks were not traced. The driver's node thread takes three to four times the CPU of its submitting thread, so it bounds the rate, and its time varied by a factor of three between runs of either commit.
