# old-2: a worker does not wait for a thread that an import has started

**Found by** a reader of the journal.

**How it showed.** The thread saved 0 of 6 rows, and the job exited with 0.

**Cause.** Nothing waited for such a thread, since a program may stop only the driver's.

**The fix.** An ending worker tells it of the exit, and waits for up to 15 s. It stops waiting once the thread is idle, or has woken, written nothing and begun to wait again. If the thread then still runs, that is an error if its code asks for the main thread, and otherwise a warning.

**Still open:** a thread that only the driver stops, and that has over 15 s of work left, is cut short with only that warning. Nothing tells it from an endless one. `test_an_imports_thread_with_a_long_backlog` shows it.

A rule that raised whenever a table in the thread's reach had shrunk was undone, since it took an expiring cache for a backlog ([eddy-7](eddy-7-an-expiring-cache-is-taken-for-a-backlog.md)). It is kept as `patches/backlog-of-an-imports-thread.patch`.

**Test.** `started_saves_the_rows_of_finished_tasks` in `tests/attempts/test_work_left_at_an_exit.py`.

**Cost.** A thread that polls with `time.sleep`, and that only the driver stops, delays each worker's end by 15 s.
