# W4d: a checkpoint leaves out some of a worker's state (open)

## How it showed

A call of an `Executor(1)` changes directory, its worker dies, and the next call is back in the first directory.

## Cause

W4c's checkpoint lacks the directory, the insides of libraries and of objects that cannot be pickled, and deletions. It also lacks what a call did to a module that
it was the first to import, and what a call that raised had changed, until another succeeds on that worker.

## Fix

None. The generators, settings and environment were added to the checkpoint. A whole process cannot be, and breaking the pool at every loss would fail programs that keep no state.
Set such state in the initializer.

## Tests

`test_a_known_difference_from_the_standard_pool_is_gone[W4d]` in `tests/test_pools.py` is expected to fail.

## Cost

None.
