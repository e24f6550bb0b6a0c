# resume-31: a launch starts afresh while its shared folder is not mounted

**Found by** a tester of saved runs.

**How it showed.** `init` began a new run on the local disk, where it should have raised.

**Cause**, as the tester gave it. `Folder.names` and `_make_folder` take a missing folder for a new one, even if its parent is missing too.

**The fix.** `init` raises if a new run's nearest folder is empty and should be a mount: `/etc/fstab` lists it, or this user has had a run on it from this machine.
The folder itself shows nothing, since an empty mount point and a new empty folder are alike. So a machine that has neither source still starts afresh. Requiring the parent to exist was not chosen, since the manual's first example makes it.

A launch also stops if a node has a run at that address and lacks this launch's folder. That covers a driver's machine that is the only one without
the mount.

**What is left has no fix.** If no machine has the mount, a line in its table or a note, then every machine sees exactly what it would see before a
first run in a new, empty folder. That run must start. `knows_nothing_of_an_absent_mount` is expected to fail.

**Test.** `tests/resuming/test_absent_storage.py` has `test_a_launch_does_not_start_afresh_while_its_shared_folder_is_away`.
