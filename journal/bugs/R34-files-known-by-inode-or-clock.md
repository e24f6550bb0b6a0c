# R34: files are told apart by inode or by the clock (open)

Found by a tester, in the review of e9aff426.

## How it showed

Files are told apart by inode or by the clock. So a cloned machine reads old data, and an import removes the driver's output.

## Cause

Files and lines are those of e9aff426.

- [machines 1](../finds/machines.md#1-on-a-machine-cloned-from-the-drivers-image-an-imports-write-is-dropped-and-tasks-read-the-images-old-file): python/tenure/_open_files.py:97-102 `claim_on` takes an equal name and inode for the same file, so the worker's write goes to a scratch file. The pool's `protecting` guards against this with the mtime (line 167), and this path does not. `_code/questions.py:70` `_shares` has the same test (read, not run).
- [machines 2](../finds/machines.md#2-a-nodes-old-checkout-is-read-unchecked-if-it-was-unpacked-or-chmodded-during-the-job-or-the-nodes-clock-is-behind): python/tenure/_code/unsent.py:457 takes any file whose ctime is later than the job's start for one that the job's tasks wrote. Lines 394, 438 and 450 do the same.
- [machines 7](../finds/machines.md#7-if-the-drivers-clock-is-ahead-of-its-files-or-is-set-back-a-workers-import-removes-the-drivers-output): python/tenure/_open_files.py:104 compares the file's ctime with the driver's wall clock at the import (_modules.py:301).

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 6 cases of R34 in `tests/bugs/open.txt`, from `test_machines.py`. `pytest --runxfail tests/bugs -k "inode_of_the_drivers or whatever_its_change_time or drivers_clock_is_wrong"` runs those and their controls.
