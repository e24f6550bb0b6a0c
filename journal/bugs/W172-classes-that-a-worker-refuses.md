# W172: some uses of a script's classes and functions raise in a worker (open)

## How it showed

- In a task, `pickle` cannot save or load an instance of the script's class, and a `multiprocessing.Pool` cannot run the script's function. An Executor's calls can.
- A script's enum that is also a `date` or a dataclass cannot be loaded, in a task or a pool.

## Cause

A task's copy of the script is not the module `__main__`, since each function has its own. And such an enum's members are made again from their values, which are not
the arguments that their type takes.

## Fix

None has been tried. Define them in a module.

## Tests

The two `W172` cases in `tests/test_one_process.py` are expected to fail.

## Cost

None.
