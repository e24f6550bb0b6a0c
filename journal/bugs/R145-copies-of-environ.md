# R145: `from os import environ` gives a task a copy of the driver's environment

Found by a tester, in the review of 2abdb65e.

## How it showed

After `from os import environ`, a task's `environ.get("DESK")` is `None` although `env_vars` sets it. An Executor's call misses what its initializer has set in `os.environ`. The task has all the driver's variables instead, also those that are meant to stay behind. A module's decorated function does the same.

Writes to such a copy have no effect: so with `from sys import path`, and with `context = decimal.getcontext()` followed by `context.prec = 3` in the task.

No fault is needed. It breaks D26, M1, M8, N2.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

These are pickled by value, like any global. `ValuePickler.reducer_override` (`_pickling.py:82`) knows only the global random generators as objects of the process, and `unite` (`_sending.py:277`) only the job's own modules.

## Fix

In the variables of a task's function and of an Executor's calls, `os.environ`, `os.environb` and the current decimal context go by reference
(`_process.py`). So do `sys.path`, `sys.meta_path` and `sys.modules`, where one is the whole of a global. An argument or a result is still a copy.
So are other objects of libraries, since a copy has the driver's changes to them, and the worker's own would not.

## Tests

`in_environ` and `decimal_context_sets` in `test_everyday_scripts.py`, and `workers_path` in `test_one_object.py`.

## Cost

`environ` has only the variables that travel, as `os.environ` does. In an Executor it and the context are as at the pool's first call.

## Review

Tried `environ` and a kept decimal context in tasks, Executors, Dask and joblib, with changes between calls, traps, and local and replaced contexts.
Nothing was found beyond the cost above. `from sys import path` lacks the driver's later entries, as `sys.path` does.
