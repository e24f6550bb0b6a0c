# cron-7: `tenure logs -f` misses what a killed script prints last

A tester of the operator's tools found it at 0da81b0d. Its kind is "other promise" (model-labelled). It is a regression: the test passes on 0.2.0.

**What it takes.** `tenure logs -f` is following a job when that is killed.

**How it showed.** It exits with 0, without the lines that were saved after the kill. Those include the script's clearing up, and the line that says
who killed it. A second `logs -f` has them.

**The promise.** `docs/overnight.md`: it shows "All that the script and its tasks print, until it ends".

**The cause**, from reading the code. A kill is now recorded while the launch still runs. `Submission.read` in `_submit/submission.py` moves its
position on to that last claim, and never looks back.

**A way round it.** Run `tenure logs -f` again.

**The test.** Run `pytest tests/resuming/test_deliveries_of_scripts.py -k killed_script_prints_last`.

**The fix.** A reader's position stays in the last launch, and never moves on to the outcome's claim.
