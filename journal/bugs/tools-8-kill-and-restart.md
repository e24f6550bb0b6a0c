# tools-8: A killed job runs again after its node is restarted (fixed)

A tester of the operator's tools found it at e24b8baa. Its kind is "wrong answer" (model-labelled).

**What it takes.** Plain use: `tenure kill ID`, and within 5 s a restart of the job's nodes, as before an upgrade. Here SIGTERM stops the only one.

**How it showed.** The kill succeeds. `tenure wait ID` then launches the script again, and exits with 0.

**The promise.** `docs/overnight.md`: after `tenure kill`, "Nothing" follows, and the status is 137.

**The cause**, from reading the code. `Supervisor.kill` in `_submit/supervisor.py` keeps the kill in memory until the script has ended. This is close to system-5, but here the launch's own supervisor has heard of the kill.

**A way round it.** Run `tenure wait` after the kill, and before the restart.

**A proposed fix.** Save the kill in the submission before the command returns.

**The test.** Run `pytest --runxfail tests/operations/test_submissions_under_maintenance.py -k "stays_killed_after_its_node"`.

**Since then.** Its test passes since 9fc8d58d, which was written for other bugs.
