# clients-14: `PYTHONPATH` hides the package that a job asked for

**Found by** a tester of batches, packages and replays.

**How it showed.** The job asked for version 2.0. Its task imported 1.0 from the `PYTHONPATH` of the node or the driver, with no error.

**Cause**, as the tester gave it. `_activate` in `_environments/installation.py` puts the job's packages before `site-packages`, but behind those folders.

**Test.** `tests/code/test_included_requirements.py` has `test_a_jobs_package_hides_a_version_that_is_installed_on_pythonpath`.

**Fix.** See [the packages of a job](../a-jobs-packages-as-pinned.md).

**Second pass.** The finder now puts itself first again after a `sitecustomize` has run, so a hook from there no longer wins in a subprocess.

**Its test.** `an_import_hook_of_the_nodes_gives`.
