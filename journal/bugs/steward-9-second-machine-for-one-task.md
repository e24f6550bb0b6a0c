# steward-9: The scaler starts a second machine for a task while its pool has a draining node

A tester of the operator's tools found it at 1acf5991. Its kind is "broken promise" (model-labelled).

**What it takes.** A pool has `max` machines that are running or on their way, and one more that is draining.

**How it showed.** The machine that is on its way is not counted, so the next pool is to start another for the same task. This was seen with `--dry-run`, which uses the same plan.

**How often.** 4 of 4 runs.

**The promise.** F11: the scaler "packs the waiting tasks onto the machines that are on their way", and those that are draining do not count toward `max` (`docs/scaling.md`).

**The cause**, from reading the code. `plan::lacking` in `cli/src/scale/plan.rs` takes `own.len()..machines.min(pool.max)` for the machines on their way. Both `own` and `machines` include the draining nodes, and `max` does not.

**A way round it.** Give the first pool a higher `max`.

**The fix.** There is none yet.

**The test.** Run `pytest --runxfail tests/operations/test_fleets_that_are_being_changed.py -k "while_one_is_on_its_way"`.
