# cron-24: A submitted job whose nodes have all died cannot be killed

A tester of the operator's tools found it at 652fb6c0. Its kind is "other promise" (model-labelled). 0.2.0 has it too.

**What it takes.** A submitted job's nodes have all died, as with the whole cluster, and the operator no longer wants it.

**How it showed.** `tenure kill ID` says that no such job is running, but the next `tenure wait ID` starts it again.

**The promise.** `docs/overnight.md`: `tenure kill JOB` ends a submitted job, and `wait` then gives 137.

**The cause**, from reading the code. `Survey::running_submissions` in `crates/insight/src/kill.rs` asks only the agents' memories, and `kill` has no
`--run`.

**A way round it.** Start `tenure wait ID`, and then kill the job.

**The test.** Run `pytest tests/operations/test_second_launches_and_restores.py -k killed_after_its_nodes_have_died`.

**The fix.** `kill` looks a whole id up in the storage, and records the kill there. It takes the same `--run` as `wait`.
