# memo-3: a cached function's call makes another thread's connection read-only

## How it showed

A tester of the fixes to caches found it. A task's threads share an SQLite connection, and one calls a cached function for a key that the driver has. Another's insert meanwhile raises `attempt to write a readonly database`, though that function uses no database.

It showed with a pool of three threads and with a single extra thread. It works in a plain loop and at 1ee611c8.

## Cause

`databases.protect_older` (f7f4f198, hedge-12) sets `pragma query_only` on a shared connection for the length of the repeat. The guard is for one thread, but the pragma holds for all.

## Fix

A repeat guards only the older connections that no other thread may use.

## Tests

`test_3_` in `test_caches_in_sound_programs.py`.

## Cost

hedge-12 is open again for a connection with `check_same_thread=False`.
