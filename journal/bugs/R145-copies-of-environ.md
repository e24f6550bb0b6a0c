# R145: `from os import environ` gives a task a copy of the driver's environment (open)

Found by a tester, in the review of 2abdb65e.

## How it showed

After `from os import environ`, a task's `environ.get("DESK")` is `None` although `env_vars` sets it. An Executor's call misses what its initializer has set in `os.environ`. The task has all the driver's variables instead, also those that are meant to stay behind. A module's decorated function does the same.

Writes to such a copy have no effect: so with `from sys import path`, and with `context = decimal.getcontext()` followed by `context.prec = 3` in the task.

No fault is needed. It breaks D26, M1, M8, N2.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

These are pickled by value, like any global. `ValuePickler.reducer_override` (`_pickling.py:82`) knows only the global random generators as objects of the process, and `unite` (`_sending.py:277`) only the job's own modules.

## Proposed fix

Send `os.environ`, `os.environb` and the current decimal context by reference, as the generators are. Look up other globals by identity in the modules of libraries, which covers `sys.path` and `sys.argv`.

## Tests

The cases of R145 in `tests/bugs/open.txt`, from `test_everyday_scripts.py`. `pytest --runxfail tests/bugs -k "in_environ or decimal_context_sets"` runs those and their controls.
