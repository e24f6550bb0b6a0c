# old-1: an installed package's exit handler is cut off after 5 s

**Found by** a reader of the journal.

**How it showed.** A handler that took 8 s saved 0 of 3 rows, and the job exited with 0.

**Cause.** A worker that had only libraries' work never said that this was under way, so its node waited only 5 s.

**The fix.** Every idle worker says so. The node waits 90 s, and then reports the cut, so `shutdown` raises.

**Test.** `packages_slow_exit_handler_saves_its_rows` in `tests/attempts/test_work_left_at_an_exit.py`, and `test_an_exit_that_is_cut_short_fails_the_job`.

**Cost.** A library's handler that hangs now holds `shutdown` up for 90 s, and fails the job.
