# tools-22: A job with no run leaves its folder on the node for good (fixed)

A tester of the operator's tools found it at e24b8baa. Its kind is "other promise" (model-labelled).

**What it takes.** Plain use: `tenure submit` with neither `--run` nor a history.

**How it showed.** A copy of the script's folder, of up to 100 MiB, stays in the temporary folder, even after `tenure down`.

**The promise.** No sentence forbids it, but the leak has no bound.

**The cause**, from reading the code. `Agent.store` in `_submit/agent.py` calls `mkdtemp`, and nothing removes that folder.

**A way round it.** Remove `tenure-submission-*` by hand.

**A proposed fix.** Remove `folder.tar.gz` when such a job ends. The files that the script wrote must stay.

**The test.** Run `pytest --runxfail tests/operations/test_submissions_under_maintenance.py -k "down_leaves_no_copy"`.

**Since then.** Its test passes since 9fc8d58d, which was written for other bugs.
