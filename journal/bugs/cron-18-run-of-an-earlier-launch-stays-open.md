# cron-18: A success does not close a run that only an earlier launch opened

A tester of the operator's tools found it at 652fb6c0. Its kind is "wrong answer" (model-labelled). It is a regression: the test passes on 0.2.0.

**What it takes.** A submitted script skips a stage whose report exists, and its driver dies after that stage.

**How it showed.** The job succeeds with its run still open, so the next job at that address gets its saved values. Tuesday's report had Monday's
curve.

**The promise.** `docs/overnight.md`: with status 0, "The runs that it or its subprocesses had are closed".

**The cause**, from reading the code. `Driver.runs_to_close` in `_submit/driver.py` reads notes that are in the folder of the last launch alone.

**A way round it.** Give each night its own address.

**The test.** Run `pytest tests/operations/test_second_launches_and_restores.py -k run_that_an_earlier_launch_had`.

**The fix.** Each launch's notes are saved with the submission every second, and a success closes the runs of all of them. That missed a run if the machine died within a second of its `init`. So a driver now saves a name only once its supervisor has saved the notes, as in [known-11](known-11-a-scripts-last-files.md). `test_a_success_closes_a_run_whose_launch_died_just_after_its_first_save` failed without that.
