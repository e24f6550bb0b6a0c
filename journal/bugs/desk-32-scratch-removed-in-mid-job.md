# desk-32: A retired worker removes files that the job still needs

Found by a tester of the clients and connectors. Its kind is lost data (model-labelled). The release was right.

**How it showed.** A library's function makes a scratch folder at its first use, and registers `shutil.rmtree` with `atexit`. Six tasks with `max_calls=1` each wrote a file there, and returned its path. All six files were gone when the driver looked. In one process they stay until the program ends.

**Promise.** `docs/guide.md` now says that a worker runs a task's handler as it ends, so this is a cost of the fix of user-3. A finished task's file is lost with no fault.

**Cause.** `exit_handlers.run` in `_worker/exit_handlers.py` runs a task's handlers whenever its worker exits, and does not guard them.

**Fix.** Before the job's end, a handler is stopped as it is about to remove a file or a folder. So a retired worker's scratch folder stays for good, as it did in the release.

**Test.** `test_a_tasks_file_stays_until_the_job_ends`.
