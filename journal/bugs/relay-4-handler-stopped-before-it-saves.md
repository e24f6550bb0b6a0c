# relay-4: An exit handler is stopped before it has saved anything (open)

A tester of the core's changes found it. Its kind is "lost data" (model-labelled). It is no regression: 0.2.0 fails the control too.

**How it showed.** A worker ends before its job, and a task's `atexit` handler removes an old file or uses `tempfile` before it saves. Nothing is saved, with no warning. A handler that makes a lock file leaves it behind. A later task's time limit is enough. The first use of `tempfile` removes a file of its own as it probes the folder, so the handler need remove nothing itself.

**The promise.** docs/guide.md says that the worker runs the handler, and stops it before it removes a file. It does not say that the finished tasks' rows are then lost in silence.

**The cause.** `run` in `_worker/exit_handlers.py` raises `_TooEarly` at any removal, even of a file that is absent or that the handler has made, and suppresses it.

**A proposed fix.** Allow the removal of what is absent or of the handler's own making. Skip any other removal and go on, or at least warn.

**The test.** See `test_a_handler_saves_its_rows_when_its_worker_ends_early` in `tests/attempts/test_exit_work_that_is_skipped.py`.
