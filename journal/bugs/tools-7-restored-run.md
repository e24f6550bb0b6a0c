# tools-7: A job whose run is restored from a backup is never taken up (fixed)

A tester of the operator's tools found it at e24b8baa. Its kind is "crash or hang" (model-labelled).

**What it takes.** A run is put back from a copy that was made while its job ran, and its node has not restarted since the job ended.

**How it showed.** `tenure wait ID --run ADDRESS` waits and says nothing, by the code for ever. A restarted node takes the same job up.

**The promise.** `docs/overnight.md`: "`tenure wait ID` has another node take the job up".

**The cause**, from reading the code. `Agent.stand_by` in `_submit/agent.py` does nothing for an id whose supervisor is done.

**A way round it.** Restart the nodes.

**A proposed fix.** Replace a supervisor that is done if the last claim is not an end.

**The test.** Run `pytest --runxfail tests/operations/test_submissions_under_maintenance.py -k "restored_from_a_backup"`.

**Since then.** Its test passes since 9fc8d58d, because `wait` now gives the outcome that the node remembers. By the code, that node still does not launch the restored job again.
