# W4d: a checkpoint leaves out the insides of what cannot be pickled (open)

## How it showed

A call of an `Executor(1)` changes directory, its worker dies, and the next call is back in the first directory. Or calls add rows to a database in memory that the initializer opened, and the rows are gone.

## Cause

W4c's checkpoint lacked the directory, deletions, new variables of modules, and what a call had changed before it raised. It cannot have the insides of libraries and of objects that cannot be pickled.

## Fix

The first four are added. An exception carries its call's checkpoint. If its own way of pickling drops that, the next new worker raises `BrokenProcessPool`.

The rest stays open. Nothing shows whether a call has changed such an object. Raising whenever there is one would fail every pool whose initializer opens a connection, also
with no fault, since calls may move between nodes. Keep what must last in plain data, or outside the process.

## Tests

`keeps_moves_deletions_and_what_a_failed_call_changed` in `tests/test_pools.py`. `test_a_known_difference_from_the_standard_pool_is_gone[W4d]` is expected to fail, with the database.

## Cost

With `max_workers=1`, an exception is about 5 KB larger.
