# R51: `Executor(1)` gives wrong numbers once a call meets another worker (open)

Found by a tester, in the review of e9aff426.

## How it showed

`Executor(1)` gives wrong numbers once a call meets another worker, even because a node is busy.

## Cause

Files and lines are those of e9aff426.

- [connectors 2](../finds/connectors.md#2-executor1-gives-wrong-numbers-once-a-call-meets-another-worker) has the cases and their causes.

## Fix

**Calls stay on their worker.** A call's template names the node of the last checkpoint (`Template::home`). The scheduler sends it there whatever the load, and never recalls it.
It goes elsewhere only if the node has left, has been silent for 3 s, or has failed this call.

**A move is exact, or raises.** `_survey.py` finds what a pickle leaves behind: the closures and defaults of the job's functions, and whatever cannot be pickled. For the latter it
compares what the collector says the object refers to, and the object's own memory, so there is no list of kinds.

- If a call has changed any of that, or a changed variable shares an object with it, a new worker raises `BrokenProcessPool`.
- All variables that share an object with a changed one are pickled with it. A slice stays a view, and a lambda keeps its module's globals.
- A cached function's entries are moved (`_cache_entries.py`), since such moves mostly gave right answers before.
- A checkpoint has the latest state of each of the script's variables, so none of its pieces is missing.
- If a call's checkpoint does not arrive, only that call's worker may go on. A worker that has run a call which does not count exits, and so uses one retry.

## Tests

`tests/bugs/test_pool_of_one.py`, and `keeps_shared_objects_shared`, `modules_functions_hold` and `moves_with_a_global` in `test_connectors.py`.

## Still open

- What is hidden is compared before and after a call. A module that this very call imports has no "before", so a change to its closures is missed (`closure_that_it_imported`).
- Memory that a native object only points to is not seen ([W4d](W4d-state-that-does-not-move.md)).
- Changes that are noticed but cannot be moved raise (`file_that_calls_have_written_to`).
- Found by reading: a view of objects, or one of a subclass of `ndarray`, is moved as a copy. Replacing a part by an equal one that is shared is no change to a pickle.

## Cost

A call waits for a busy node while others are idle. Some moves that happened to be right now raise, as after writing to an open log or using a thread pool in a global.
Variables that share an object with a changed one, and the entries of caches, go to the caller too. On a busy machine, a call that changes a global took 27 ms for 21 with a small
module, and 610 ms for 62 if the module also had a list of 200,000 dicts. The protocol has changed.

## Review

About 100 small programs were compared with the standard pool and with the earlier build, with the worker killed half way, and a counter ran while its node was paused, stopped or killed.
`_cache_entries.py` moved 4,000 random caches exactly on each of Python 3.11, 3.12 and 3.13. The tests are in `tests/bugs/test_pool_moves.py`.

Four regressions were mended. Only the third needs a fault.

- **Every call raised `ObjectStoreFullError`** if a cache held a table larger than the store, or a changed variable had a slice or a part of one. Caches and what is only shared
  may now add 32 MiB to a checkpoint. Beyond that nothing is sent, and a move raises.
- **A busy node broke a pool whose first call had raised `JSONDecodeError`.** That exception's pickle leaves out the checkpoint, and with it the node. The node is now taken from the task's error.
- **Such a call was forgotten** if it ran elsewhere while the first worker was paused, since the next call went back there. The same change mends that.
- **The first call never ended** if a global's `__reduce__` or `__getstate__` made a closure over it. The survey now reduces each object once.

These are open:

- **Moves that were right now raise** (`have_only_read`): after a call has cached a connection or an object with a lock, filled a cache under `staticmethod`, `property` or a decorator, or a
  closure's own memo, or used a global cursor or a lock of `multiprocessing`. So do those with over 32 MiB in caches, which is the price of the first mend.
- **A move drops a link and raises nothing** (`link_that_a_pickle_does_not_show`), as it did before: `dict.keys()`, `numpy.frombuffer` or a weak reference to a changed variable, and a module's own
  name for `os.environ`.
- With no test: a cached read-only array is writable after a move, and `cache_info()` counts afresh. A cache that grows is sent whole after each call, until it has 32 MiB.

## Review of the bound

**A regression, which is open: a move raises for a variable of over 32 MiB that shares nothing**, if it is a closure over an array or a strided view (`large_variable_that_shares_nothing` in `tests/bugs/test_small_mends.py`).
The allowance for a changed variable is the size of its survey, which is less than what is sent for those. Arrays in either order, frames, bytes, lists and one array under two names moved.
