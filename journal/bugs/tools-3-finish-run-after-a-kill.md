# tools-3: A killed driver closes its run and deletes its checkpoints (fixed)

A tester of the operator's tools found it at e24b8baa. Its kind is "lost data" (model-labelled).

**What it takes.** Plain use: `tenure kill` of a driver that was not submitted, and whose script skips failed trades.

**How it showed.** `finish_run()` succeeds, the script exits with 0, and the saved values are deleted.

**The promise.** `docs/observing.md`: "Every call that it makes raises `JobKilledError`".

**The cause**, from reading the code. `Launch.finish` in `_resume/launch.py` never asks whether the client is still open. The supervisor of operator-2 has no part in it.

**A way round it.** Do not catch `JobKilledError`.

**A proposed fix.** Have `_check_not_stopped` raise the closed client's error.

**The test.** Run `pytest --runxfail tests/operations/test_records_of_endings.py -k "killed_driver_cannot_delete"`.

**Since then.** Its test passes at 51e702ff. The tester has not read the fix.
