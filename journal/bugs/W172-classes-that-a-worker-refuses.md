# W172: some uses of a script's classes and functions raise in a worker (partly open)

## How it showed

- In a task, `pickle` cannot save or load an instance of the script's class, and a `multiprocessing.Pool` cannot run the script's function. An Executor's calls can.
- A script's enum that is also a `date` or a dataclass cannot be loaded, in a task or a pool.

## Cause

A task's copy of the script is not the module `__main__`, since each function has its own. And such an enum's members are made again from their values, which are not
the arguments that their type takes.

## Fix

A worker's `__main__` now looks a name up among the functions and classes that the running task has loaded (`_main_module.py`). A process that the task forks inherits that.
A nested class keeps its full name, or `pickle` would have named another.

The members of an enum that is a date, a time span or a decimal are made from the arguments of their own pickles. Those of one that derives from a dataclass or another plain class are made empty, and then get their attributes.

## Still open

A class that neither the function nor an argument mentions has not been sent, so a pickle that names it cannot be loaded. A process that is spawned has none of the script. Both raise.

## Tests

`finds_the_scripts_definitions_by_name` and `an_enum_may_derive_from` in `tests/test_script_pickles.py`. The cases `W172` and `W172-spawn` there are expected to fail.

## Cost

None was measured. In a task, the `repr` of a nested class or of its dataclass instance now has the full name, as in one process.

## Review

`pickle` could save a lambda by its name, so a fallback on cloudpickle was not taken, and another task loaded its own lambda in that place. Lambdas are no longer found ("a lambda, which is not found").
dill, joblib, Dask and a forked pool inside a task were right. So were enums with mixins, aliases and a `__new__`, as arguments, results and keys.

A second reviewer ran lambdas in attributes and classes through `deepcopy`, a fallback on cloudpickle, joblib and a forked pool. All agreed with one process.
