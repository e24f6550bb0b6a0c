# outside-5: a locked package comes from the wrong index

**Found by** a tester of what we assume of other tools.

**How it showed.** A `uv.lock` named an `explicit` index, and the task ran the default index's package of the same name and version. With hashes in the lock, the job was refused.

**Cause**, as the tester gave it. `_resolve` in `_environments/lock.py` keeps only the lock's names and versions, and resolves them again.

**Test.** `tests/code/test_locked_packages.py` has `test_a_locked_package_comes_from_its_explicit_index`.

**Fix.** See [the packages of a job](../a-jobs-packages-as-pinned.md).
