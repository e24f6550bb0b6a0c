# cron-26: After the loss of a cluster, `tenure logs --job NAME` shows the job before

A tester of the operator's tools found it at 652fb6c0. Its kind is "wrong answer" (model-labelled). It is a regression: the test passes on 0.2.0.

**What it takes.** The whole cluster dies under a job, and within 10 minutes the operator asks the new head for its log by name. The head must not
know that the driver has ended, as when that was on another machine. The test pauses it instead.

**How it showed.** The command shows the log of the previous job of that name, with status 0 and no notice. If there was none, it fails, although the
lines are saved.

**The promise.** `docs/history.md`: `tenure logs --job NAME_OR_ID` shows what a job's tasks printed, and the record survives a restart of the whole
cluster.

**The cause**, from reading the code. `Survey::find_job` in `crates/insight/src/survey.rs` looks only at ended jobs. Since the fix of tools-12 this
job is only among the troubles, which it ignores once it has any match.

**A way round it.** Give the whole id, which `tenure jobs --past` names.

**The test.** Run `pytest tests/operations/test_second_launches_and_restores.py -k shown_after_the_loss_of_the_cluster`.

**The fix.** The search for a name also sees the jobs that were saved as running.
