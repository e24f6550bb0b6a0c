# operator-22: a task's subprocess imports another user's code

**Found by** a tester of the operator's tools.

**How it showed.** A cleaner removed the job's code from a shared folder, and another user put code in its place. A task's subprocess imported that with no warning. It takes a local cluster, or a node with a full disk. This is known-39.

**Cause**, as the tester gave it. `protect_code` in `crates/node/src/folder.rs` and `roots_for` in `_code/cache.py` use shared folders as a last resort.

**Test.** `tests/security/test_planted_code.py` has `test_a_subprocess_imports_no_other_users_code_in_a_local_cluster` and `test_a_subprocess_imports_no_other_users_code_on_a_full_node`.

**The fix.** Code is kept only below folders that nobody else can write to, on disk and in memory. Two more places are tried, so that root and a user who is logged in nearly always have one. With none, the node refuses to start, unless the operator has said that the machine's users are trusted. A node with no runtime folder now gives its tasks to others while its disk is full.
