# resume-28: a path in a submitted job's own folder stops it from resuming

**Found by** a tester of saved runs.

**How it showed.** The job had such a path among its `env_vars`. After its driver's death, the second launch was refused.

**Cause**, as the tester gave it. Every launch gets a new folder, and `Manifest` records the absolute path.

**The fix.** The manifest also has the checksum of each variable, and of the arguments, without the script's folder. Either may match. It costs nothing.

**Test.** `tests/resuming/test_endings_of_submissions.py` has `test_a_submitted_job_that_gives_its_workers_a_path_in_its_folder_resumes`.
