# R191: the script's `copyreg.pickle` does not reach workers (open)

Found by a reviewer as a lead, and repeated at db4d1e7c.

## How it showed

The script registered a reducer that leaves out a cached price. In a task or an Executor's call, `copy.copy` ignored it and kept that price, with no error. Results are pickled without it too.

## Cause

`copyreg.dispatch_table` belongs to the process, and the script's top level does not run in a worker.

## Outcome

Tried. A class that is sent by value carried its reducer, and a worker registered that. It mended `as_the_script_has_told_copyreg` for tasks, though not for an Executor, and the three cases of [W176](W176-hooks-that-are-missed.md).
But results then went through the reducer too. In `reducer_in_copyreg_would_drop`, which agrees with one process today, the task's change was silently lost. So it was not kept.
Both are in `tests/bugs/test_globals_and_values.py`, and the first is expected to fail.
