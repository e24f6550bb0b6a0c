# tools-19: No checkpoint is saved if the nodes run as another user than the driver (open)

A tester of the operator's tools found it at e24b8baa. Its kind is "lost data" (model-labelled).

**What it takes.** Plain use: nodes have their own user, as under `deploy/tenure-node.service`. A driver with umask 022 names a run in a folder that both may write.

**How it showed.** `init` succeeds, and every save fails with `Permission denied`. The driver warns, and the run has no checkpoint.

**The promise.** `docs/overnight.md`: a run needs "A folder that all machines share", and "Saving needs no call".

**The cause**, from reading the code. The driver makes the launch's folder under its own umask (`_make_folder` in `_storage/folder.py`), and tasks must make `values/` in it. Closing a run's files for operator-16 would take away the way round.

**A way round it.** Submit the job, or give the folder a default ACL.

**A proposed fix.** Give new folders the group and mode of their parent, or have `init` raise if a task cannot write there.

**The test.** Run `pytest --runxfail tests/operations/test_records_of_endings.py -k "user_of_their_own"`.
