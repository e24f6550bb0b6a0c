# W256: workers ignore a patch that has the function's own name (partly open)

## How it showed

Under `mock.patch("rates.rate", autospec=True, return_value=0.25)`, tasks and an Executor's calls run the module's real function, with no error. It was found in the review of [W247](W247-mocks-in-a-pool.md).
The same happened after `rates.rate = shocked(rates.rate)`, if that decorator uses `functools.wraps`. A method or a class under `autospec` gave an error.

A module that had run `from rates import rate` under a patch, which then ended, had the real function in tasks. In a pool the patch never ended.

## Cause

A function that can be found under its own name is pickled as that name. So the change arrived as `rates.rate = rates.rate`. A mock with a spec could not be pickled, since it claims another class.

## Fix

A module's record notes the functions that its import made. Among the changes, another function in such a place travels by value, also under `functools.cache` (`_patches.py`). It calls the worker's own original.
That goes only for mocks, and for wrappers that the script defines. A mock is pickled by its real class.

If a module's variables travel ([W82](W82-imports-after-a-change.md)), so does a function or a class that its import took from a changed variable.

## Still open

- A wrapper that a module or a library defines goes by name, as before. To send it was built, and undone in the review. A fix is left to try, in which a worker skips a patch that its own import or set-up makes.
- The script installs its own wrapper in a cached set-up, and a worker runs that again: see the review.
- A wrapper that cannot be pickled, as with a lock or an open file. It goes by name as before. To raise would refuse a wrapper that only keeps a log, and such programs are right.
  To give the worker's copy a new lock is left to try.
- In a pool, a module that was imported under a patch of a class, which has ended. It was wrong before too. The class is put back by its name, which by then stands for the patch. No fix has been tried.

By its design the fix leaves out class methods, names with two underscores in a row, and a wrapper around an object that is no function.

## Tests

"mocks with autospec", "wrappers that take a function's name", "wrappers inside and around a cache" and "an import under a patch that has ended" in `tests/test_risk_programs.py` fail without the fix. The cases `W256` there are expected to fail.

## Cost

A weak reference to each function of the job's modules. A wrapper that only times or logs now runs in workers too, with a copy of the script's globals that it mentions.
Each change to those costs a worker, as with any wrapper: a loop that calls a timed function in the driver before each task starts workers again and again. A pool's calls are slower if those globals are large.
A mock with `autospec` that has recorded an argument which cannot be pickled raises in tasks, unless its `side_effect` is the real function.

## Review

About 70 programs ran as tasks and in a pool, and those that differed from one process ran without the fix too. They had timers, counters, caches, spies, patches by imports, tenacity, cachetools, decorator and `joblib.Memory`.
The program with numba timed out with and without the fix, so it showed nothing. The fix broke these, which were right before:

| Program | With the fix | Now |
|---|---|---|
| A module installs a wrapper in a set-up, or in an import that a task makes by a computed name. | It was applied twice, with no error. | Right: only the script's wrappers travel. |
| `rates.price = numpy.errstate(all="ignore")(rates.price)` | `TypeError`, from a copy of NumPy's sentinel. | Right, for the same reason. |
| A spy has recorded a lock. | `RuntimeError`. | Right: it goes by name. |
| The script installs its wrapper in a cached set-up, which a pool's calls run too. | It is applied twice, with no error. | Open, as `W256-twice`. |
| In a pool, the script's wrapper is also in a module's dict, or a later import has it as a key. | It is two objects. | Open, as [W311](W311-one-function-as-two.md). |

The last two stay, since the old bug is likelier: every shock that a script applied with `functools.wraps` was ignored, with no error.
"wrappers that a module or a library installs" and "a spy that has recorded a lock" guard the mends.
