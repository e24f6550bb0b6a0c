# outcome-7: `tenure logs -f` takes a pruned job for an outage

A tester of the fixes to submitted jobs and storage found it at 496f4405. Its kind is "crash or hang" (model-labelled). 0.2.0 has it too.

**What it takes.** `tenure logs -f JOB` after the job has ended and its run has been pruned, while its node lives.

**How it showed.** The command had not ended after 60 s. By the code, it gives up after 5 minutes.

**The promise.** Its help: it shows a job's output until the job ends.

**The cause**, from reading the code. `Agent.read` raises in `submission.job()`, though it knows the outcome, and `Commands._await_outcome` tries
again.

**The fix.** It says that the output is gone.

**The test.** Run `pytest tests/operations/test_aftermath_of_jobs.py -k following_a_pruned`.
