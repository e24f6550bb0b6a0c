# R169: A task's `os.chdir` moves the later tasks of its worker (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

A task calls `os.chdir("stress")`. The script then calls `os.chdir(home)`, and another function's task reads `rate.txt`. It gets the one in `stress`, where one process gets the one in `home`. Which tasks are hit depends on the worker that runs them.

No fault is needed. It breaks M12, F8.

## Cause

Files and lines are those of db4d1e7c, under `python/tenure`. The cause was read in the code.

A worker moves only when its caller's directory has changed (`follow`, `_surroundings.py:173`). The driver has never left its own, so nothing is sent, and `begin_task` (`_surroundings.py:201`) does not go back.

## Fix

A worker whose task's own code has moved it takes no more tasks, as after a final error ([R18](R18-interrupted-worker.md)). An audit hook tells such a move from an import's, which any worker would repeat.
Going back instead would undo a set-up that moves once and notes that.

## Outcome

Fixed, but for a worker that has threads or is a pool's. That serves on, since a node would otherwise gain a process for each such task (`beside_a_thread`). A move in native code is not seen.
A job in which every task moves now starts a worker for each. `test_tasks_that_move.py` has these cases.

## Tests

They are in `test_clients_fourth_review.py`. `pytest --runxfail tests/bugs/test_clients_fourth_review.py -k "earlier_one_has_moved"` runs those and their controls.

## Review

No wrong answer was found, and no process was left when moving tasks returned handles or had children. The cost is felt by a job whose tasks all move to one folder:
150 empty tasks took 2.9 s instead of 0.3 s, and 20 that import pandas took 4.6 s instead of 0.7 s.
