# tools-15: Each submission contains all the earlier ones (fixed)

A tester of the operator's tools found it at e24b8baa. Its kind is "other promise" (model-labelled).

**What it takes.** Plain use: `tenure submit --run runs/DATE risk.py` each night, in a folder where git does not ignore `runs`.

**How it showed.** The stored folders take 1, 2, 4 and 8 MiB, so the eighth night would pass the limit. Earlier runs' files go to every later job.

**The promise.** `docs/overnight.md`: "Give each night its own address".

**The cause**, from reading the code. `pack` in `_submit/folders.py` leaves out only the job's own run.

**A way round it.** Keep runs and the history outside the script's folder.

**A proposed fix.** Leave out the files of any run.

**The test.** Run `pytest --runxfail tests/resuming/test_folders_of_submissions.py -k "does_not_contain_the_earlier"`.

**Since then.** Its test passes at 51e702ff. The tester has not read the fix.
