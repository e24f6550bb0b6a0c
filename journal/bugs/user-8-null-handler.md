# user-8: a package with a `NullHandler` logs nothing from tasks

**Found by** a tester who wrote a user's programs.

**How it showed.** The driver had called `basicConfig`, yet not even the package's errors reached it or `tenure logs`. They did with `logging_level=`.

**Cause**, as the tester gave it. `_configure_logging` in `_worker/life.py` relies on `logging.lastResort`, which Python uses only if it finds no handler at all.

**Test.** `tests/state/test_logs_of_tasks.py` has `test_what_a_package_logs_in_a_task_reaches_the_driver`.

**The fix.** If the driver's root logger has a handler, a record that meets only `NullHandler`s in a worker goes to the last resort. A handler on the worker's root would have made a task's own `basicConfig` do nothing.
