# outside-2: a package that needs a patch release of Python is left out (open)

**Found by** a tester of what we assume of other tools.

**How it showed.** A package needed a release such as 3.11.4, which every machine had. With a lock or a marker, the task imported the node's version with no error. A bare name got an older version, and a pin was refused.

**Cause**, as the tester gave it. `_compile` in `_environments/lock.py` resolves for 3.11.0.

**Test.** `tests/code/test_locked_packages.py` has `test_a_task_has_a_listed_package_that_needs_a_patch_release_of_python` and `test_a_task_has_a_locked_package_that_needs_a_patch_release_of_python`. That file's `OPEN_CASES` lists what still fails.

## An unfinished attempt

[A patch](../patches/install-a-lock-as-it-stands.patch) exports a `uv.lock` without resolving it again, and fails a build that lacks a locked package. Its only test run was cut off after 55 s, with no failure until then. Its filter of other platforms' wheels has no test.
