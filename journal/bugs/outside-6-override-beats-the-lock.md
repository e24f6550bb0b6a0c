# outside-6: an override replaces a locked version (open)

**Found by** a tester of what we assume of other tools.

**How it showed.** A project with `override-dependencies` had locked 0.1. Its tasks got 0.2 once that was published, or the job was refused if the lock had hashes.

**Cause**, as the tester gave it. `_resolve` in `_environments/lock.py` resolves the lock again, as in outside-5, and the override then applies to the pin.

**Test.** `tests/code/test_locked_packages.py` has `test_a_lock_with_an_override_keeps_its_version_after_a_new_release`. That file's `OPEN_CASES` lists what still fails.

## An unfinished attempt

[A patch](../patches/install-a-lock-as-it-stands.patch) exports a `uv.lock` without resolving it again, and fails a build that lacks a locked package. Its only test run was cut off after 55 s, with no failure until then. Its filter of other platforms' wheels has no test.
