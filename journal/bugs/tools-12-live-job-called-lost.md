# tools-12: A live job is called lost by a head that it has not reported to (fixed)

A tester of the operator's tools found it at e24b8baa. Its kind is "wrong answer" (model-labelled).

**What it takes.** A driver is paused while the head is restarted with its folder. Or, with no fault, a second cluster has the same `--history`, as it may during an upgrade.

**How it showed.** `tenure jobs --past` lists the live job as `lost` within seconds.

**The promise.** `docs/history.md`: it is `silent` until it "has been silent for 10 minutes".

**The cause**, from reading the code. `lost_unless_ended` in `crates/insight/src/history/past.rs` assumes that the ledger describes every running job, but only the driver's own report describes one.

**A way round it.** Check `tenure status` before submitting a lost job again.

**A proposed fix.** Describe an entry from its saved record if the roster has its driver. Call another cluster's job lost only once its record is stale.

**The test.** Run `pytest --runxfail tests/operations/test_records_of_endings.py -k "not_listed_as_lost"`.

**Since then.** Its test passes at 51e702ff. The tester has not read the fix.
