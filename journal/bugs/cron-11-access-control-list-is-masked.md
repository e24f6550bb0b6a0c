# cron-11: A folder that is shared by an access control list gets private files

A tester of the operator's tools found it at 0da81b0d. Its kind is "other promise" (model-labelled). It is a regression: 0.2.0 saves the checkpoint.

**What it takes.** A driver and the nodes are different users, who share a folder by its default access control list, and are not in the group that
owns it. That is what `setfacl -m g:risk:rwx,d:g:risk:rwx` gives on a folder of root's.

**How it showed.** `init` raises that the nodes may not write to the run.

**The promise.** `docs/overnight.md`: new files get the group's rights in any folder that "has a default access control list".

**The cause**, from reading the code. `Access.grant` in `_storage/access.py` has `fchown` and `fchmod` in one `suppress`. The first fails, so the
list's mask stays empty.

**A way round it.** Give the folder to the users' group, with mode 2770.

**The test.** Run `pytest tests/resuming/test_deliveries_of_scripts.py -k by_its_access_control_list`.

**The fix.** If the group cannot be changed, the list's entry for the maker's own group is emptied, and the mask is then opened.
