# R146: A task's write to one global frame changes another (open)

Found by a tester, in the review of 2abdb65e.

## How it showed

The script has `STRESSED = BASE.assign(shock=0.1)`. A task writes a date or a category into `STRESSED`, and `BASE` changes too. So it does after `rename` and `reset_index`, and for a global `BASE["x"]` of strings or nullable integers.

One process, the standard pool and the Executor are right. joblib and Dask show it too.

No fault is needed. It breaks M1, M2.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

Such frames share one extension array until either is written to. The function's pickle keeps the sharing, but not pandas' record of it. Only `_PiecePickler` (`_script.py:424`) copies frames for that reason, and `_TaskPickler` (`_sending.py:58`) does not.

## Proposed fix

Move that rule into the pickler of functions and arguments, for an extension array that a second frame of one pickle has.

## Tests

The cases of R146 in `tests/bugs/open.txt`, from `test_everyday_scripts.py`. `pytest --runxfail tests/bugs -k "one_global_frame"` runs those and their controls.
