# morrow-6: each named task waits 0.2 s for its own worker's lock on a database

**Found by** a tester of the fixes to saved runs.

**How it showed.** A worker keeps an SQLite connection with `locking_mode=exclusive`. Each named task then takes 0.2 s longer, so 50 inserts took 10.7 and 11.3 s where 1acf5991 took 0.4 and 1.0 s. It is a regression since 1acf5991.

**Cause.** `outputs.begin` calls `table_rows.last_rows` on a second connection, which waits out its timeout behind the first.

**The fix.** A worker that could not read a held database does not wait for it at the start of its next task. It still tries, and waits again once it has succeeded.

**Test.** `a_kept_exclusive_connection` in `tests/resuming/test_sound_scripts_across_relaunches.py`.

**Cost.** A task that finds the database locked has no record of its rows, as before.
