# tools-19: No checkpoint is saved if the nodes run as another user than the driver

A tester of the operator's tools found it at e24b8baa. Its kind is "lost data" (model-labelled).

**What it takes.** Plain use: nodes have their own user, as under `deploy/tenure-node.service`. A driver with umask 022 names a run in a folder that both may write.

**How it showed.** `init` succeeds, and every save fails with `Permission denied`. The driver warns, and the run has no checkpoint.

**The promise.** `docs/overnight.md`: a run needs "A folder that all machines share", and "Saving needs no call".

**The cause**, from reading the code. The driver makes the launch's folder under its own umask (`_make_folder` in `_storage/folder.py`), and tasks must make `values/` in it. Closing a run's files for operator-16 would take away the way round.

**The fix.** No mode would let that user in and keep all others out, unless the two share a group. So `init` now asks a worker, and raises with that remedy.
It costs one task, and waits up to 5 s for it. If no node has answered by then, the launch stops with the same message once one does.

**The test.** Run `pytest tests/operations/test_records_of_endings.py -k "user_of_their_own"`, and `tests/resuming/test_folders_that_nodes_share.py`.
