# cron-22: `tenure down` loses a running job's last lines from the history

A tester of the operator's tools found it at 652fb6c0. Its kind is "lost data" (model-labelled). 0.2.0 has it too.

**What it takes.** `tenure down` stops a cluster that has a history while a job runs.

**How it showed.** The history had 24 of the job's 40 lines, and did not say that any were missing.

**The promise.** `docs/history.md`: the head records what tasks printed, and that survives a restart of the whole cluster. The page allows such a loss
for a node's death, which `down` may be taken for.

**The cause**, from reading the code. `stop` in `crates/cli/src/local/mod.rs` ends the nodes before the head has fetched their lines.

**A way round it.** Drain the nodes first.

**The test.** Run `pytest tests/operations/test_second_launches_and_restores.py -k taking_a_cluster_down_keeps`.

**The fix.** A node that is told to stop first gives the head up to 3 s to save its lines. That covers Ctrl-C too.
