# outside-10: a wrong hash is ignored in some spellings

**Found by** a tester of what we assume of other tools.

**How it showed.** It was ignored after two spaces or a tab, with `SHA256:` in capitals, and on a bare URL.

**Cause**, as the tester gave it. As in clients-13, the patterns of `_hashes_by_package` in `_environments/lock.py` miss the hash.

**Test.** `tests/code/test_locked_packages.py` has `test_a_wrong_hash_is_refused_however_it_is_written`.

**Fix.** See [the packages of a job](../a-jobs-packages-as-pinned.md).
