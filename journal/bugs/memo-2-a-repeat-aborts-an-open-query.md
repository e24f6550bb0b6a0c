# memo-2: a cached function's call aborts its task's open query

## How it showed

A tester of the fixes to caches found it. A task loops over an SQLite query with a `union all` or a subquery, and calls a cached function for a key that the driver has. The loop raises `OperationalError: abort due to ROLLBACK`, though that function uses no database.

Three such queries failed, and a plain `select` did not. All four work in a plain loop and at 1ee611c8.

## Cause

A repeat now guards each older connection (f7f4f198, hedge-12). At its end, `databases.release_shared` sets and resets `pragma query_only` on each. From reading, that expires the statements which are under way, and SQLite aborts one when it next opens a table.

## Fix

An older connection is never made read-only. It gets only the authorizer, whose coming and going lets running statements finish.

## Tests

`test_2_` in `test_caches_in_sound_programs.py`.

## Cost

hedge-12 is open again for a connection that has a callback.
