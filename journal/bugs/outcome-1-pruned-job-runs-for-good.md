# outcome-1: A job that is pruned just after its end counts as running for good

A tester of the fixes to submitted jobs and storage found it at 496f4405. Its kind is "other promise" (model-labelled). It is a regression: the test
passes on 0.2.0.

**What it takes.** `tenure wait JOB && tenure runs --prune ADDRESS`, with a node that stands by. It showed with five nodes and no fault. The test
pauses one standby's agent, so that it always does.

**How it showed.** `tenure kill NAME` refuses to kill the next job of that name: "several running jobs match". Killing the ended job by its id fails
too, and says to repeat the command.

**The promise.** `docs/observing.md`: `tenure kill` takes the name of a running job.

**The cause**, from reading the code. A standby that has not read the outcome finds no claim in `Supervisor._take_a_turn`, where `submission.job()`
raises. `despite_outages` repeats that for good, and `Agent.running` lists the job.

**The fix.** A job whose files are gone is not running, nor is one that any agent has seen end.

**The test.** Run `pytest tests/operations/test_aftermath_of_jobs.py -k killed_by_the_name`.
