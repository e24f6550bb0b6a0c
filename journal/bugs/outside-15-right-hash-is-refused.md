# outside-15: a right hash is refused

**Found by** a tester of what we assume of other tools.

**How it showed.** It was refused in capitals, and when the release had a further wheel that was not listed.

**Cause**, as the tester gave it. `_check` in `_environments/lock.py` compares hashes as text, and demands one for every wheel.

**Test.** `tests/code/test_locked_packages.py` has `test_a_right_hash_is_accepted`.

**Fix.** See [the packages of a job](../a-jobs-packages-as-pinned.md).
