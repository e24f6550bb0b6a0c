# cron-21: `tenure logs --job` refuses the id of a job that was launched twice

A tester of the operator's tools found it at 652fb6c0. Its kind is "other promise" (model-labelled). 0.2.0 has it too, until its head restarts. It
then shows the last launch.

**What it takes.** `tenure logs --job ID` is given the id that `submit` printed, after a second launch.

**How it showed.** It fails, and asks for more of the id.

**The promise.** `docs/overnight.md`: "`JOB` is the id". `docs/history.md` gives `tenure logs --job NAME_OR_ID`.

**The cause**, from reading the code. `Survey::find_job` in `crates/insight/src/survey.rs` takes the launches for unrelated jobs.

**A way round it.** Use `tenure logs -f ID`, or a launch's id from `tenure jobs --past`.

**The test.** Run `pytest tests/operations/test_second_launches_and_restores.py -k id_of_a_job_with_two_launches`.

**The fix.** A submitted job's id leads to all its launches. `logs` merges their lines, and the other commands take the latest.
