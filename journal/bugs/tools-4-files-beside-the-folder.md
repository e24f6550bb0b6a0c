# tools-4: What a submitted script writes beside its folder is deleted (fixed)

A tester of the operator's tools found it at e24b8baa. Its kind is "lost data" (model-labelled).

**What it takes.** Plain use: the script writes to `Path(__file__).resolve().parents[1] / "reports"`.

**How it showed.** The job succeeds and its run is closed. The report is nowhere, and nothing says so.

**The promise.** It is a silent loss. The manual speaks only of files inside the folder.

**The cause**, from reading the code. `Supervisor._run` unpacks into `SCRATCH/folder` and saves only that. `abandon` then removes all of `SCRATCH`.

**A way round it.** Write to an absolute path.

**A proposed fix.** Save the rest of the scratch folder too, or fail the job and name the files.

**The test.** Run `pytest --runxfail tests/resuming/test_folders_of_submissions.py -k "successful_script_wrote"`.

**Since then.** Its test passes at 51e702ff. The tester has not read the fix.
