# outside-9: a node's settings of uv leave a job without its packages

**Found by** a tester of what we assume of other tools.

**How it showed.** The node's `uv.toml` had `target` or `prefix` under `[pip]`. The installation succeeded, and tasks imported the node's version with no error.

**Cause**, as the tester gave it. `_build` in `_environments/installation.py` lets uv read those settings, and does not check where the packages went.

**Test.** `tests/code/test_locked_packages.py` has `test_a_nodes_uv_settings_do_not_leave_a_task_with_the_nodes_package`.

**Fix.** See [the packages of a job](../a-jobs-packages-as-pinned.md).
