# cron-3: Pruning deletes the checkpoints of a submitted job that is running

A tester of the operator's tools found it at 0da81b0d. Its kind is "lost data" (model-labelled). 0.2.0 has it too with an absolute address, and never
resumed a relative one.

**What it takes.** `tenure runs --prune` runs while a submitted script with a `resume` address of its own is between two launches, or has yet to call
`init` again.

**How it showed.** The job's run is listed as `running`, but the one with its checkpoints is pruned. That holds even for one in the job's own
`runs-of-the-script/`. The next launch starts afresh.

**The promise.** `docs/overnight.md`: pruning "spares a submitted job that is between two launches".

**The cause**, from reading the code. `prune` in `_resume/command.py` looks only at the submissions that are stored in the very same run.

**The fix.** A submitted driver's claim has the address of its submission. Pruning spares the run while that job has a live agent, or is taken over. That may take 40 s for each such run.

**The test.** Run `pytest tests/resuming/test_deliveries_of_scripts.py -k checkpoints_of_a_running_submission`.
