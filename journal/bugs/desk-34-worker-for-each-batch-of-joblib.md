# desk-34: Every batch of joblib starts a new worker

Found by a tester of the clients and connectors. Its kind is other promise (model-labelled). The release was right.

**How it showed.** A `Parallel` of 2,000 small calls had not ended after 70 s, and took 1.5 s in the release. The driver warned that tasks had left `os.environ.KMP_INIT_AT_FORK` changed, though the program never touches it.

**Promise.** `docs/guide.md` says that the variables which an installed package sets as it is imported stay behind.

**Cause.** `_state/surroundings/leftovers.py` counts the variable that joblib's own import sets as a change by the task. That comes from the warning, and was not traced further.

**Fix.** The check compared which variables were known to be a library's, and joblib's import changed that. It now counts only a value that code has assigned outside an import.

**Test.** `test_plain_calls_of_joblib_do_not_each_start_a_worker`.
