# pinned-13: A silenced logger prints in tasks

A tester of packages and saved runs found it at 28793943. Its kind is "other promise" (model-labelled). It is a regression: its test passes on 0.2.0.

**What it takes.** A logger is silenced with a `NullHandler` and `propagate = False` while the driver has a root handler, or the driver's only root
handler is a `NullHandler`.

**How it showed.** Tasks print its records, which go to the job's logs and the dashboard.

**The promise.** `docs/observing.md` has tasks log as the driver does. One process and 0.2.0 print nothing.

**The cause**, from reading the code. `_call_handlers` in `_worker/life.py` uses the last resort even if the record never reaches the root, and `init`
counts a `NullHandler` as a handler.

**A way round it.** Raise that logger's level in its module.

**The test.** Run `pytest tests/state/test_silenced_loggers.py -k nothing_of_a_silenced_logger`.

**The fix.** The last resort is used only for a record that reaches the root, and only if the driver's root has a real handler.
