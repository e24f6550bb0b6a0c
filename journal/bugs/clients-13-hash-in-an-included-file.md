# clients-13: some hashes of requirements are not enforced

**Found by** a tester of batches, packages and replays.

**How it showed.** A replaced wheel ran though its hash was listed, if the hash was in a file that `-r` included, or was a SHA-512.

**Cause**, as the tester gave it. `_hashes_by_package` in `_environments/lock.py` looks only for `sha256` in the first file. `_check` treats a package with no match as having no hash.

**Test.** `tests/code/test_included_requirements.py` has `test_a_hash_in_an_included_file_or_of_another_kind_is_enforced`.

**Fix.** See [the packages of a job](../a-jobs-packages-as-pinned.md).
