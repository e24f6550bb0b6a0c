# quants-23: A task's warning filter disarms the caller's for later tasks

A tester of the clients found it. Its kind is "wrong answer" (model-labelled).

**How it showed.** The driver had a filter that raises for `RuntimeWarning`, and one task called `simplefilter("ignore")`. Later tasks in its worker returned an infinity where others raised.

**The cause.** The check of what a task leaves did not read the filters.

**The fix.** It compares the filters up to the last that raises, apart from those that imports have added.

The same report named the umask, which the check now compares too.

**The cost.** Each task that leaves those changed costs a worker, unless `"warnings.filters"` or `"os.umask"` is declared local. Every task costs one more system call.

**The test.** See `test_a_tasks_filter_does_not_disarm_the_callers_for_later_tasks` and `test_a_tasks_umask_reaches_no_later_task` in `tests/state/test_what_tasks_leave.py`.
