# outside-14: requirements that name tenure are refused

**Found by** a tester of what we assume of other tools.

**How it showed.** `tenure==0.2.0` was refused when no index had it, though workers use their node's copy.

**Cause**, as the tester gave it. `_compile` in `_environments/lock.py` passes `--no-emit-package`, which omits a package only after resolving it.

**Test.** `tests/code/test_locked_packages.py` has `test_requirements_may_name_tenure_though_no_index_has_it`.

**Fix.** See [the packages of a job](../a-jobs-packages-as-pinned.md).
