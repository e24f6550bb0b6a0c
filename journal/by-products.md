# Taking the caller's by-products

**This design lost, and is kept as [a patch](patches/by-products.patch).** Whether a variable is a flag was judged from lists of calls, so a guess decided a value.
A tester's 16 programs had seven silent wrong answers, each of which had been an error. Longer lists made all seven raise, and could not show that there is no eighth.
It had made 39 of the tests' programs right with no declaration. The sections on generators, loggers, `tenure adopt`, checkouts and builders describe what was kept.

## The problem

A new tester's 272 programs raised `StateError` 58 times ([the list](ordinary-programs-tried.md)). About half of those are right on Ray, and had one cause.
The driver had *used* a module, and that had left something behind: a cache of a third shape, a table of singletons, a count of instances, a list of timings, or a set of the warnings given.
Each shape had been mended by teaching `memo_shapes.py` one more spelling, and the design allows no third shape.

## The options

| Option | Outcome |
|---|---|
| Leave a variable uncompared if no function reads it | Not built. A task can be handed the variable as an argument, or find it with `getattr`, so a guess would decide a value. |
| Declare every variable that looks like a cache `send` | Not built. Each new value would start workers, even for a module that no task loads, so programs that work today would slow down. |
| Take every variable that differs | Not built. It is the simplest rule. But `setup` and `send` say what a value costs and when it is taken, and the design has decided that a setting is declared. |
| Ask the driver for the value once a worker finds a difference | Rejected on paper. The driver may have moved on, so the same program would raise on some nights. |
| **Keep a copy of each small variable at each snapshot, and let a worker ask for it** | Built, and taken out again. It acts only where a task would have raised, and the comparison still follows. |

## The rule that was tried

The value is exact, since the worker compares it again. So the guesses only choose between the fork's answer and an error, apart from two dangers.

- **A flag.** The worker would skip a set-up. So nothing is taken if a function that mentions the variable, or any caller of one that reads it, can get at a library that may keep state. Nor is it if a function that tests it calls any library for its effect.
  The first version lacked that last condition, and took the flag of `csv.field_size_limit`. `KEEP_NOTHING` says that a second call does no harm, which is not the same as saying that a missing call does none.
- **A name for one process.** Workers would share a scratch file. So the worker's own texts and large numbers must all survive the copy, unless functions only log them.

A worker that has run tasks takes a later value in place only if no cache, per-worker object, late import or thread can depend on the earlier one. Otherwise a fresh worker runs the task.
A task that is a caller puts its copies in the snapshot, since the driver has never seen them.

It replaced the rule for strings, numbers and flat lists that an import makes, which was the same exchange for three types.

## Generators with no seed

Only a worker knew that a generator had no seed, so only a module's own variable could have a stream for each task. The driver now notes the entropy that NumPy takes from the system, and the copy of a script's variable carries that. One inside a module's object needed the by-products.
The first version treated the script's generator as the worker's own, since its seed sequence arrives beside it, and all tasks drew the same numbers. One of the tester's programs showed that.

## Loggers

A task's handler stayed for later tasks (desk-52). To treat loggers as one more setting would have cost a worker for each task that calls `basicConfig` and then imports a module, and would have dropped every cache that logs.
So `logs.py` hooks the logger's own methods, which costs other tasks nothing, and reverses each change. A change stays if a library, an import, a cache or a `local` flag is on its stack, because nothing would make it again.

## `tenure adopt` and objects that cannot be read

It wrote `local` for a connection that the driver had filled through a function (desk-57). Reading the sources cannot tell `DB.execute(query).fetchone()` that inserts from one that selects.
A reader for SQLite was considered, and would have lost the error for `create_function` and pragmas. So the driver is traced under that command, and the line is written only if no code that mentions the object has run before a call.

## Checkouts of libraries

With a checkout of networkx, `adopt` wrote 34 lines and the job still raised, since the library compiles its functions on first use under numbered names. In SymPy 1,309 variables differ between any two imports.
Such a package now gets one `local` line. Data that the driver has changed and tasks only read keeps its `send` line, unless over 100 variables look like that. The first run is then ended, since it would not finish.

To declare every large package with a `__version__` before the first run would have been quicker. It was not built, because a firm's own library looks the same, and its settings would silently be lost.

## What went wrong on the way

The tests whose programs must raise with no declaration showed three more faults. Each had given a wrong value, or had run code twice.

- A flag that guards `logger.setLevel` was taken. The calls that each process needs for itself are now a table.
- A task changed a module and then imported another, whose variable was then overwritten with the caller's. Nothing that a function reads is now taken after such a change.
- Loading a copy imported the module that was the program itself. A copy is now loaded only if the modules that it needs are there.

Reading found a fourth. Undoing a library's plain object in place would have put back a reader's count of rows, and not its native parser.

A tester then wrote 16 programs to break the rule, and seven were silently wrong. In three the variable guarded or indexed a `local` one, which the worker then did not fill. Three had an address, a hash or a descriptor in a dict, and one ran a set-up from a table.
So nothing is taken beside a `local` variable, nor if its code uses `id`, `hash` or a package that has the process's own state.

**The table of such calls is a list, and so may miss one.** A flag that guards another setting inside NumPy, pandas or the standard library, through a call whose result is used, is taken. That is why the design was taken out. To bring it back would take a way to see what a function has done in the caller, and not only what it may do.

## A builder's change to a cached result

That change ends with its task, though the object lasts (names-51). To count it as a change to the process would cost a worker whenever two functions take turns, for a builder that only warms up a cached model.
So the object is built again only for a task whose code can get at that cache.

## A stand-in that raises when it is used

For desk-54, a worker could replace a list that differs by an object whose every use raises the error. That copies nothing, and a task that never touches the list would run.
It was rejected on paper. The list may be the only trace of a set-up, as with `LOADED.append(path)` after a library's call, and the error is then what tells the user to call `tenure.setup`. To tell those apart takes the same lists of calls that failed above.
