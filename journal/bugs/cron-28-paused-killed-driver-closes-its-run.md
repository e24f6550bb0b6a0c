# cron-28: A driver that is killed while it is paused can still close its run (open)

A tester of the operator's tools found it at 652fb6c0. Its kind is "lost data" (model-labelled). 0.2.0 has it too. It is what the fix of tools-3 left.

**What it takes.** `tenure kill` succeeds on a paused driver, which calls `finish_run()` as soon as it goes on.

**How it showed.** Its checkpoints are deleted and it exits with 0, while the history says `killed`. A submitted script on its last launch did the
same, after `tenure wait` had given 137.

**The promise.** `docs/overnight.md`: after a kill, "Its run stays open, whatever its status".

**The cause**, from reading the code. `Launch.finish` in `_resume/launch.py` looks only at what the driver has heard so far.

It is a race, which the driver won in most tries.

**A way round it.** End a paused driver's process too.

**A proposed fix.** Have `finish_run` hear from a head first if the driver has been silent, and read a submitted job's outcome.

**The test.** Run `pytest --runxfail tests/resuming/test_deliveries_of_scripts.py -k killed_while_it_is_paused`.
