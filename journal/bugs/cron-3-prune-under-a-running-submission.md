# cron-3: Pruning deletes the checkpoints of a submitted job that is running (open)

A tester of the operator's tools found it at 0da81b0d. Its kind is "lost data" (model-labelled). 0.2.0 has it too with an absolute address, and never
resumed a relative one.

**What it takes.** `tenure runs --prune` runs while a submitted script with a `resume` address of its own is between two launches, or has yet to call
`init` again.

**How it showed.** The job's run is listed as `running`, but the one with its checkpoints is pruned. That holds even for one in the job's own
`runs-of-the-script/`. The next launch starts afresh.

**The promise.** `docs/overnight.md`: pruning "spares a submitted job that is between two launches".

**The cause**, from reading the code. `prune` in `_resume/command.py` looks only at the submissions that are stored in the very same run.

**A way round it.** Use `resume=True`, or prune with `--older-than`.

**A proposed fix.** Spare the inner runs of a job that is in use. Have a submitted driver's claim name its submission, and look at that too.

**The test.** Run `pytest --runxfail tests/resuming/test_deliveries_of_scripts.py -k checkpoints_of_a_running_submission`.
