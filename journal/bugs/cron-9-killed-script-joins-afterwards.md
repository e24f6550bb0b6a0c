# cron-9: A script that is killed before `init` joins afterwards, and can close its run (open)

A tester of the operator's tools found it at 0da81b0d. Its kind is "lost data" (model-labelled). 0.2.0 has it too, and calls the job a success.

**What it takes.** `tenure kill` comes while a submitted script has no session, as during its imports, and the script reaches `finish_run()` within 5
s.

**How it showed.** `tenure wait` gives 137, but the run is closed and its checkpoints are deleted. The script also ran tasks after the kill, a daemon
of theirs outlived it, and the history said `succeeded`.

**The promise.** `docs/overnight.md`: after a kill, "Its run stays open, whatever its status". `docs/observing.md`: every call raises
`JobKilledError`.

**The cause**, from reading the code. `Survey::kill` in `crates/insight/src/kill.rs` tells the head only of the drivers that have joined by then.

**A way round it.** Leave the closing of a submitted job's run to its exit status.

**A proposed fix.** Have the supervisor leave word of the kill where `init` and `finish_run` look, or have the head refuse later drivers of that
submission.

**The test.** Run `pytest --runxfail tests/resuming/test_deliveries_of_scripts.py -k killed_before_it_joins`.
