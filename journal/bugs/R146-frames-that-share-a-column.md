# R146: A task's write to one global frame changes another

Found by a tester, in the review of 2abdb65e.

## How it showed

The script has `STRESSED = BASE.assign(shock=0.1)`. A task writes a date or a category into `STRESSED`, and `BASE` changes too. So it does after `rename` and `reset_index`, and for a global `BASE["x"]` of strings or nullable integers.

One process, the standard pool and the Executor are right. joblib and Dask show it too.

No fault is needed. It breaks M1, M2.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

Such frames share one extension array until either is written to. The function's pickle keeps the sharing, but not pandas' record of it. Only `_PiecePickler` (`_script.py:424`) copies frames for that reason, and `_TaskPickler` (`_sending.py:58`) does not.

## Fix

A pickle notes pandas' record of each block that it has. A later frame or series with the same record gets a copy of that column
(`reduce_manager` in `_columns.py`). That holds for functions, arguments and results.

## Tests

`one_global_frame` in `test_everyday_scripts.py`, and `share_a_column` in `test_one_object.py`.

## Cost

Such a column is in the pickle once for each frame, as a column of numbers already was.

## Review

Tried nine frames and series that share columns of five kinds, as globals, arguments, results and puts, and in an Executor. Nothing was found.
