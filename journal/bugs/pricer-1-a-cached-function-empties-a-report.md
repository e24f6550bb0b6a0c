# pricer-1: a cached function empties a report in each worker

## How it showed

A tester of pricing code found it. The driver had called a cached function that starts a report. Each worker called it again, and the report lost its rows.

## Cause

Imports and set-ups were guarded against emptying a file, but a miss in a cache was not.

## Fix

A fill for a key that the caller has runs under the guard, and may not append to a file or change SQLite's rows either. The task raises before any harm is done. [What a fill does](../what-a-fill-does.md) has the design. A command, a server and a connection that was opened outside any guard are not seen.

## Tests

`test_1_` in `test_pricing_code.py`, and `a_repeated_fill_may_not_append_to_a_file`.

## Cost

A cached function that rewrites its own download now raises, if the caller has called it. Declaring the cache `local` allows it.
