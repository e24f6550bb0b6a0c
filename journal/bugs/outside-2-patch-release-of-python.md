# outside-2: a package that needs a patch release of Python is left out

**Found by** a tester of what we assume of other tools.

**How it showed.** A package needed a release such as 3.11.4, which every machine had. With a lock or a marker, the task imported the node's version with no error. A bare name got an older version, and a pin was refused.

**Cause**, as the tester gave it. `_compile` in `_environments/lock.py` resolves for 3.11.0.

**Test.** `tests/code/test_locked_packages.py` has `test_a_task_has_a_listed_package_that_needs_a_patch_release_of_python` and `test_a_task_has_a_locked_package_that_needs_a_patch_release_of_python`.

**Fix.** See [the packages of a job](../a-jobs-packages-as-pinned.md).
