# R169: A task's `os.chdir` moves the later tasks of its worker (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

A task calls `os.chdir("stress")`. The script then calls `os.chdir(home)`, and another function's task reads `rate.txt`. It gets the one in `stress`, where one process gets the one in `home`. Which tasks are hit depends on the worker that runs them.

No fault is needed. It breaks M12, F8.

## Cause

Files and lines are those of db4d1e7c, under `python/tenure`. The cause was read in the code.

A worker moves only when its caller's directory has changed (`follow`, `_surroundings.py:173`). The driver has never left its own, so nothing is sent, and `begin_task` (`_surroundings.py:201`) does not go back.

## Proposed fix

Go back before each plain task, if the last one has moved. A pool's worker should stay where its calls have left it. A set-up that moves once and notes that in a global needs thought.

## Tests

The cases of R169 in `tests/bugs/open.txt`, from `test_clients_fourth_review.py`. `pytest --runxfail tests/bugs/test_clients_fourth_review.py -k "earlier_one_has_moved"` runs those and their controls.
