# resume-31: a launch starts afresh while its shared folder is not mounted (open)

**Found by** a tester of saved runs.

**How it showed.** `init` began a new run on the local disk, where it should have raised.

**Cause**, as the tester gave it. `Folder.names` and `_make_folder` take a missing folder for a new one, even if its parent is missing too.

**Test.** `tests/resuming/test_absent_storage.py` has `test_a_launch_does_not_start_afresh_while_its_shared_folder_is_away`. That file's `OPEN_CASES` lists what still fails.
