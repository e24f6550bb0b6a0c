# cron-9: A script that is killed before `init` joins afterwards, and can close its run

A tester of the operator's tools found it at 0da81b0d. Its kind is "lost data" (model-labelled). 0.2.0 has it too, and calls the job a success.

**What it takes.** `tenure kill` comes while a submitted script has no session, as during its imports, and the script reaches `finish_run()` within 5
s.

**How it showed.** `tenure wait` gives 137, but the run is closed and its checkpoints are deleted. The script also ran tasks after the kill, a daemon
of theirs outlived it, and the history said `succeeded`.

**The promise.** `docs/overnight.md`: after a kill, "Its run stays open, whatever its status". `docs/observing.md`: every call raises
`JobKilledError`.

**The cause**, from reading the code. `Survey::kill` in `crates/insight/src/kill.rs` tells the head only of the drivers that have joined by then.

**A way round it.** Leave the closing of a submitted job's run to its exit status.

**The test.** Run `pytest tests/resuming/test_deliveries_of_scripts.py -k killed_before_it_joins`.

**The fix.** The supervisor leaves word of the kill, which `init` looks for once it has joined, and `finish_run` too. `tenure kill` reads the roster again after the record. So each driver learns of it in one way or the other.
