# cron-6: `tenure wait --run` gives the status of the run's copy

A tester of the operator's tools found it at 0da81b0d. Its kind is "wrong answer" (model-labelled). It is a regression: 0.2.0 gives the original's
status, though it never takes a copy up.

**What it takes.** A backup of a job's run is restored at another address, and `tenure wait ID --run COPY` takes it up. The original had failed with
3, and the copy succeeds.

**How it showed.** `tenure wait ID --run ORIGINAL` then exits with the copy's status. It says that the job succeeded, while that run's record says
that it failed.

**The promise.** `docs/overnight.md`: "The first outcome to be recorded stands", and `wait` exits with the job's status.

**The cause**, from reading the code. `Agent.read` and `Agent.stand_by` in `_submit/agent.py` look a supervisor up by its id alone, whatever the
address.

**A way round it.** Restore a run at its own address.

**The test.** Run `pytest tests/resuming/test_deliveries_of_scripts.py -k status_of_its_copy`.

**The fix.** An agent keeps supervisors by id and address. A command that finds a job at two addresses asks for `--run`.
