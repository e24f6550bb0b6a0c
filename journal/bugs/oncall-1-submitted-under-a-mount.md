# oncall-1: `tenure submit` wrote under an absent mount

A tester of the operator's tools found it at e592424b. Its kind is "lost data" (model-labelled).

**How it showed.** A job that was submitted while the shared folder was away succeeded, and its files vanished once the mount was back. The mount point was then not empty, so other runs started afresh there.

**The cause.** Only `init` checked for an absent mount.

**The fix.** The check moved to `_storage/mounts.py`. All that begins to write at an address now passes it: `init`, a submission, and the history. So does closing a run.

**The test.** Run `pytest tests -k submitted_while_its_folder_is_away`.
