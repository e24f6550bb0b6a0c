# morrow-1: a function that resets an SQLite table is skipped

**Found by** a tester of the fixes to saved runs.

**How it showed.** A checkpoint's function clears or refills an SQLite table, and the script or a plain task then uses that table. A relaunch skips the function, and gives 28 for 14, or 3, 3, 3 for 1, 2, 3, with no warning. That is also so for a run that 1acf5991 has saved. It is a regression since 1acf5991.

**Cause.** `Rewrites.has_kept_the_rows_of` asks only whether this launch has changed the database. It does not ask whether the database is as that function left it, so all that the last launch did afterwards stays.

**The fix.** A function is skipped only if its database, and each other file of its own, is byte for byte as it left them. A skip then gives the state that its call gave. This undoes the part of the fix to nights-54 for functions that share a database. Row ids cannot tell a function that only adds from one that first clears an empty table, and a wrong number is worse than a side effect that the manual says is repeated.

**Test.** `a_function_that_clears_a_table` and `each_function_that_refills_a_table` in `tests/resuming/test_sound_scripts_across_relaunches.py`.

**Cost.** [nights-54](nights-54-a-functions-rows-are-doubled.md) is open again for a database that anybody has written after the function.
