# R6: another user chose the directory in which tasks start

Found by a tester, in the review of e9aff426.

## How it showed

A user of a node put a link at the driver's path. Tasks started where that user could write, and a task's `python -c` ran planted
bytecode, which took the secret.

## Cause

The check of the folder's owner followed links, ignored its mode and the folders above, and was apart from the `chdir`.

## Fix

`_code/folders.py` opens the folder once, judges that descriptor, and enters it. The driver's very own folder is entered whoever
can write to it. Any other must pass [the routine of R5](R5-a-folder-that-a-cleaner-removed.md), which admits the owner of the driver's
folder, and its group if that can write there. The same mistake was in four more places:

- Tasks stayed in the node's own directory even if that was `/tmp`.
- A worker went back by name to the directory in which it had started, or in which an import had begun.
- It moved within its copy of `working_dir` by name.
- A folder of the driver's went on `sys.path`, and into `__file__`, even if only another user's link led to it. The real path is now used then.

## Tests

`cannot_choose_the_folder` in `tests/bugs/test_machines.py`. In `tests/bugs/test_trusted_folders.py`: `strangers_can_write` and `by_way_of`.

## Cost

If a driver runs in `/tmp` itself, tasks on other machines no longer start in their own `/tmp`, and a pool cannot follow it there.

## Review

Tried: drivers and nested tasks of a user with no privilege, and links to a team's folders.

Found: the real path replaced the user's own link if a folder that it leads through is a team's, though the real path has that folder too.
`__file__` then differed from the driver's, and a path that was built from it could silently find nothing (`behind_the_users_own_link` in
`tests/bugs/test_other_users.py`). That is mended: only the links on the way are judged.

A second review found that this mend kept the path through the user's link even in a stranger's folder, where the stranger could replace it during the job
(`cannot_redirect` in `tests/bugs/test_stopping.py`). That is mended: folders on the way that the real path does not have are judged too.
