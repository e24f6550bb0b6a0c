# relay-4: An exit handler is stopped before it has saved anything

A tester of the core's changes found it. Its kind is "lost data" (model-labelled). It is no regression: 0.2.0 fails the control too.

**How it showed.** A worker ends before its job, and a task's `atexit` handler removes an old file or uses `tempfile` before it saves. Nothing is saved, with no warning. A handler that makes a lock file leaves it behind. A later task's time limit is enough. The first use of `tempfile` removes a file of its own as it probes the folder, so the handler need remove nothing itself.

**The promise.** docs/guide.md says that the worker runs the handler, and stops it before it removes a file. It does not say that the finished tasks' rows are then lost in silence.

**The cause.** `run` in `_worker/exit_handlers.py` raises `_TooEarly` at any removal, even of a file that is absent or that the handler has made, and suppresses it.

**The fix.** `_worker/early_removals.py` lets a handler remove what is absent or of its own making. It skips any other removal, and the handler goes on. If the handler then writes to that path, the old file is removed first. A warning names what has stayed, and says whether the handler was stopped. No cost was measured.

**The second fix.** At first the functions in `os` were replaced, so a name that was imported earlier still stopped the handler. The built-in functions are now changed in place (`worker/built_ins.rs`), and a skipped call returns by any name. Making a folder whose removal was skipped is skipped too. Its old files stay, since to empty it would bring back [desk-32](desk-32-scratch-removed-in-mid-job.md). Only a handler that removes one path over 100 times is stopped, with a warning, since it would never end.

**The test.** See `test_a_handler_saves_its_rows_when_its_worker_ends_early` in `tests/attempts/test_exit_work_that_is_skipped.py`. `test_a_handler_saves_its_rows_after_an_early_removal` has the files that exist.
