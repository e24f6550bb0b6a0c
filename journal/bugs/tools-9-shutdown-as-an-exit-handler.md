# tools-9: A job that dies of an error is recorded as a success (fixed)

A tester of the operator's tools found it at e24b8baa. Its kind is "wrong answer" (model-labelled).

**What it takes.** Plain use: the script has `atexit.register(tenure.shutdown)`.

**How it showed.** It ends with a traceback and status 1, and `tenure jobs --past` says `succeeded`.

**The promise.** `docs/history.md`: a job that "exited with another status" has `failed`. That page also counts any call of `shutdown()` as success, but this call comes after the error.

**The cause**, from reading the code. `note_shutdown` in `_api/job_outcome.py` reads only `sys.exception()`, which is `None` in an exit handler.

**A way round it.** Do not register it, since tenure shuts down at exit by itself.

**A proposed fix.** Once the main thread has ended, have `shutdown` call `note_exit`.

**The test.** Run `pytest --runxfail tests/operations/test_records_of_endings.py -k "whatever_its_exit_handlers_do"`.

**Since then.** Its test passes at 51e702ff. The tester has not read the fix.
