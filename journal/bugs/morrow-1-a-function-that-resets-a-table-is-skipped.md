# morrow-1: a function that resets an SQLite table is skipped

**Found by** a tester of the fixes to saved runs.

**How it showed.** A checkpoint's function clears or refills an SQLite table, and the script or a plain task then uses that table. A relaunch skips the function, and gives 28 for 14, or 3, 3, 3 for 1, 2, 3, with no warning. That is also so for a run that 1acf5991 has saved. It is a regression since 1acf5991.

**Cause.** `Rewrites.has_kept_the_rows_of` asks only whether this launch has changed the database. It does not ask whether the database is as that function left it, so all that the last launch did afterwards stays.

**The fix.** None yet.

**Test.** `a_function_that_clears_a_table` and `each_function_that_refills_a_table` in `tests/resuming/test_sound_scripts_across_relaunches.py`.
