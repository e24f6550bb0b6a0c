# tools-14: The output of a job with its own `--run` cannot be shown after its nodes restart (fixed)

A tester of the operator's tools found it at e24b8baa. Its kind is "other promise" (model-labelled).

**What it takes.** Plain use: the nodes are drained and replaced after the job.

**How it showed.** `tenure logs -f ID` fails, and asks for the job's `--run`, an option that it lacks. The output is in the run.

**The promise.** `docs/overnight.md`: `logs -f` shows "All that the script and its tasks print".

**The cause**, from reading the code. `Commands.follow` in `_submit/command.py` passes no run to `_find`.

**A way round it.** By the code, `tenure wait ID --run ADDRESS` makes a node remember the job.

**A proposed fix.** Give `logs -f` the option `--run`.

**The test.** Run `pytest --runxfail tests/operations/test_submissions_under_maintenance.py -k "failure_after_a_restart"`.

**Since then.** Its test passes at 51e702ff. The tester has not read the fix.
