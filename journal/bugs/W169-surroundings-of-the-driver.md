# W169: tasks miss the driver's environment, directory and settings of libraries (open)

## How it showed

Each of these gave another answer in a task than in one process, with no error:

- The script sets `os.environ["SCENARIO"]`, and the task reads it, or imports a module that does.
- The script calls `os.chdir` after `init`, and the task opens a relative path.
- A module parses `sys.argv`, and gets its defaults.
- The script sets an option of pandas or scikit-learn, `mpmath.mp.dps`, or QuantLib's evaluation date. The last is missing in an Executor too, which is [W5g](W5g-changes-that-are-not-seen.md).

## Cause

[W10](W10-pool-directory.md) and [W10c](W10c-other-settings.md) send these to a pool's workers. A task's workers start from their node's variables and the driver's directory at `init`.

## Fix

None has been tried. Each different state would need its own workers, as changes to modules do. Use `runtime_env`, pass the value as an argument, or make the setting in the task.

## Tests

The three `W169` cases in `tests/test_one_process.py` are expected to fail.

## Cost

None.
