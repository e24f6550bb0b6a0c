# operator-22: a task's subprocess imports another user's code (open)

**Found by** a tester of the operator's tools.

**How it showed.** A cleaner removed the job's code from a shared folder, and another user put code in its place. A task's subprocess imported that with no warning. It takes a local cluster, or a node with a full disk. This is known-39.

**Cause**, as the tester gave it. `protect_code` in `crates/node/src/folder.rs` and `roots_for` in `_code/cache.py` use shared folders as a last resort.

**Test.** `tests/security/test_planted_code.py` has `test_a_subprocess_imports_no_other_users_code_in_a_local_cluster` and `test_a_subprocess_imports_no_other_users_code_on_a_full_node`. That file's `OPEN_CASES` lists what still fails.
