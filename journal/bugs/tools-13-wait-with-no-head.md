# tools-13: `tenure wait` exits with 1 at once if it starts while the head restarts (fixed)

A tester of the operator's tools found it at e24b8baa. Its kind is "other promise" (model-labelled).

**What it takes.** One restart of the head.

**How it showed.** Cron or Airflow gets the status of a failed job, for one that succeeds. The text does name the head.

**The promise.** `docs/overnight.md`: `wait` gives up "after 5 minutes with no word". That sentence is about the storage, but a `wait` that has begun does outlast a head.

**The cause**, from reading the code. `runs_of_history` in `crates/cli/src/overnight.rs`, and `Commands._find`, try only once.

**A way round it.** Run it again if it cannot connect.

**A proposed fix.** Give those two steps the patience of `_await_outcome`.

**The test.** Run `pytest --runxfail tests/operations/test_submissions_under_maintenance.py -k "starts_while_the_head_restarts"`.

**Since then.** Its test passes at 51e702ff. The tester has not read the fix.
