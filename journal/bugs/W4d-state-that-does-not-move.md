# W4d: a checkpoint leaves out the insides of what cannot be pickled (open)

## How it showed

A call of an `Executor(1)` changes directory, its worker dies, and the next call is back in the first directory. Or calls add rows to a database in memory that the initializer opened, and the rows are gone.

## Cause

W4c's checkpoint lacked the directory, deletions, new variables of modules, and what a call had changed before it raised. It cannot have the insides of libraries and of objects that cannot be pickled.

## Fix

The first four are added. An exception carries its call's checkpoint. If its own way of pickling drops that, the next new worker raises `BrokenProcessPool`.

`_unpicklable.py` looks inside the variables that cannot be pickled, before and after each call, for the kinds of object whose contents can be read:
- A database of SQLite in memory is moved, up to 16 MiB. An open transaction goes on, but rolling it back raises. A binary file that is being read keeps its position.
- If a call has changed a larger database, a generator, a hash or a compressor of `zlib`, or has left changes to a database's file uncommitted, a new worker raises `BrokenProcessPool`.

## Still open

Since [R51](R51-pool-of-one-that-moves.md), calls move only when their worker is lost, and a new worker raises if they had changed any other object that cannot be pickled, as far as
the collector or the object's own fields show that. This covers queues, `bz2` and files that are being written.

Memory that a native object only points to is not seen: an XML parser's, another library's database, SQLite's temporary tables. Nor are a library's own variables.
Raising for every such object would also break each pool whose initializer only connects. Keep what must last in plain data, or outside the process.

## Tests

In `tests/test_pools.py`: `keeps_moves_deletions_and_what_a_failed_call_changed`, `does_not_lose_the_rows_of_a_database_in_memory`, which is the first example,
`goes_on_with_an_object_that_cannot_be_pickled`, `an_object_that_cannot_move` and `a_transaction_that_has_moved`.
`an_empty_compressor_of_bz2` was the open case. Now that is `an_empty_parser` in `tests/bugs/test_pool_of_one.py`.
The earliest program, with `zlib`, is "does not go on with an empty compressor".

## Cost

With `max_workers=1`, an exception is about 5 KB larger, and a database in memory goes to the caller after each call that changes it. A moved transaction
replaces the connection's authorizer. A new worker raises even if later calls would not have used the changed object, as it does for any value that cannot be pickled.

## Review

Programs were compared with `ProcessPoolExecutor` and with the code before the fix, with a worker or a node killed. These were made right again:
- A new worker raised if a generator only referred to something that had changed, or if a transaction had only read. `goes_on_with_an_object` has both.
- A generator over 500,000 rows made each call take 980 ms, and an object with a lock that 20 modules had imported, 460 ms. They now take 5 and 9 ms, and took 2 and 4 before the fix.
  For that, only the first 1,000 parts of a variable are searched.

The error can come with no fault. On three idle nodes 335 calls stayed on one worker. Once other tasks filled the cluster, a call moved, and the pool broke where it would have lost a hash's contents.
It also comes in two programs that would have been right: one leaves rows in a temporary table uncommitted, and one's initializer leaves a query half read in a database that calls change.
Calls that change a database of 12 MB in memory take 27 ms where they took 2.

## Review of the later fix

A compressor and a decompressor of `zlib` that a call has finished were tried, and held.
