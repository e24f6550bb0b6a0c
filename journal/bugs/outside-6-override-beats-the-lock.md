# outside-6: an override replaces a locked version

**Found by** a tester of what we assume of other tools.

**How it showed.** A project with `override-dependencies` had locked 0.1. Its tasks got 0.2 once that was published, or the job was refused if the lock had hashes.

**Cause**, as the tester gave it. `_resolve` in `_environments/lock.py` resolves the lock again, as in outside-5, and the override then applies to the pin.

**Test.** `tests/code/test_locked_packages.py` has `test_a_lock_with_an_override_keeps_its_version_after_a_new_release`.

**Fix.** See [the packages of a job](../a-jobs-packages-as-pinned.md).
