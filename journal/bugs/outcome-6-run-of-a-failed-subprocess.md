# outcome-6: A script's success deletes the checkpoints of a subprocess that failed

A tester of the fixes to submitted jobs and storage found it at 496f4405. Its kind is "lost data" (model-labelled). 0.2.0 has it too with one
subprocess. In one try with two, of which one failed, 0.2.0 kept that run and this commit did not.

**What it takes.** A submitted script runs a subprocess for each desk, with a run of its own, reports those that fail, and exits with 0.

**How it showed.** The run of a subprocess that died of an exception is listed as `finished`, and its checkpoints are gone. Without `submit`, they
stay.

**The promise.** `docs/overnight.md` does say that status 0 closes the runs of subprocesses, so no sentence is broken. But the run's own driver
failed, and a run whose subprocess was killed is spared.

**The cause**, from reading the code. `job_notes.note_launch` marks a run to be closed, and nothing takes that back when its driver ends with an
exception.

**The fix.** A process that exits with a status other than 0 withdraws its note. That includes `os._exit`, by which a child of `multiprocessing` ends.

**Why a signal has no fix.** A signal does not mean a failure: `with multiprocessing.Pool()` ends its workers with SIGTERM after they have succeeded. Only the script knows which it was, and its status says that all went well. Leaving such a run open would give its values to the next night's job, which is worse.

**The test.** Run `pytest tests/operations/test_aftermath_of_jobs.py -k subprocess_that_failed`.

**Since then.** The run is now closed with its values kept, and `tenure runs --reopen` resumes it. See [calling functions again](../calling-functions-again.md).
