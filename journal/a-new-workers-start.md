# A new worker's start

**The problem.** Beside a package of 200 modules and 20,000 objects, a job's first result took over three times as long as Ray's. A sampling profile of the first worker on a loaded machine showed 2.9 s of CPU.

| Part | Before, in ms | What was done | After |
|---|---|---|---|
| Reading the modules for the proof | 730 | Nothing here | 780 |
| Reading them again for the ledger | 760 | The ledger adopts the proof's graph. | About 170 |
| The collector, within the other parts | 385 | It is paused during both readings. | 170 |
| Compiling | 260 | Nothing. The driver's bytecode is valid only by its file's time, so it may not be that of the shipped text. | 280 |
| Writing files and bytecode | 260 | They are written natively, where the hooks for tasks' writes took over half. | Not profiled |
| Looking for generators and memos | 250 | Nothing | 290 |

Two costs are not in that table. The first worker on a node made **a round trip to the driver for each `.py` file that it unpacked**, which took 0.4 s for 200 files on one machine.
And reading a `tenure.toml` imported a codec in the middle of making the ledger, so that the ledger was made twice. Both are gone.

These are release builds on a quiet machine, in three alternating runs with `TENURE_WATCH_PAGES=0`. The later commit also has a faster reading of functions, which is not this page's work.

| Seconds | b8741519 | 1d18fbc3 | Ray 2.61 |
|---|---|---|---|
| A new worker | 2.02 (1.97 to 2.12) | 1.11 (1.01 to 1.15) | 0.68 (0.61 to 0.99) |
| The first submission, in the driver | 1.42 (1.40 to 1.48) | 1.68 (1.67 to 1.69) | 0.01 |
| From there to the first result | 2.74 (2.66 to 2.78) | 1.61 (1.42 to 1.64) | 0.29 (0.28 to 0.30) |
| All of it, with the imports and `init` | 4.8 | 3.9 | 3.4, of which `init` is 2.5 |

So the goal of Ray's time is missed, and the driver's part has grown. With no package, the first result takes 0.4 s in both commits, so small tests gain nothing.

## Reading once

The proof and the ledger read the same graph with two differences: the proof counts a path as relative to the job's folder, and it reads arrays, generators and caches otherwise.
So the ledger takes over the graph, and reads again only those nodes. It starts afresh if the declarations differ, or if a memo is already observed.

Giving the ledger relative paths too would have been simpler, but it would miss a change from one of the job's folders to another. Leaving the old labels would make a `cached_property` beside a path look like a change.

A later import still reads all modules twice for the proof, since that reader may keep no object alive between imports.

## Options that were not built

| Option | Why |
|---|---|
| Import while the driver reads | A repeated import needs the values that the script assigned between imports, and the driver finds those by that reading. Only unpacking and compiling could overlap, which is about a fifth of the first worker's start. |
| Fork workers from one that has proved its modules | It would take 35 ms, but it hung beside Polars, and we have no test of safety that holds. |
| Skip the modules that only fill a registry (ledger-51) | See below. |

### Registries

A worker imports every module that has added to a registry in a module which it loads, because the registry would otherwise differ from the caller's. To skip those, it must know that no task reads the registry.

- **Reading the code** is a guess, and a wrong one gives a task a short registry with no error. It also fails where it is wanted: the slow scenarios' tasks use `import_module`, so they may read anything.
- **A stand-in that notices any use** makes a wrong guess a delay. But the missing modules cannot be imported then, because the registry's order is that of the imports. The task would have to run again in a fresh worker, and repeat its side effects.
  Most registries exist to be read, so most programs would pay that, and an actor or a pool's call cannot run again.

The row stays open. Declaring the registry `local` avoids the imports.

## The slow ordinary programs

[Eight programs](ordinary-programs-tried.md#against-ray) took over twice Ray's time, or ran out of it. We profiled their workers, once each, on the loaded machine.

| Program | Where the workers' CPU went |
|---|---|
| `app_curve_cache_filled_by_tasks`, `app_timing_decorator` | About nine tenths is importing SciPy or pandas, which Ray does too. A fifth of that is our hook around each of the library's modules. A part of it is now skipped when nothing has changed since the last. |
| `mod_holidays_calendar`, `mod_unseeded_generator` | Each worker took 100 to 130 ms in all. Imports are a third to a half, and the first reading of the modules a seventh. Ray's times are 0.1 s, so these fixed costs show. |
| `checkout_holidays` | Over a quarter is verifying data files that other workers have opened, and they opened them only to verify them (worker-72). Unpacking was a quarter, and is now a sixth. |
| `checkout_financepy` | It did not run here, for lack of Matplotlib. Its driver spent 8 s compiling with Numba. That workers compile again, since Numba's cache is not shipped, is inferred. |
| `checkout_sympy` | Four workers took 29 s each, mostly in importing its modules. Over half came after the task had failed to load. Why it failed was not traced (worker-73). |
| `checkout_pint` | Not profiled |
