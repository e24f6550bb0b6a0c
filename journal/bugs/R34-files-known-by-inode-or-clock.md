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

- **The same file.** An equal inode only finds a candidate. It is the driver's if `folders.identity` is equal, which now names a network file system by its server and export.
  Otherwise the worker makes a hidden file beside it, and asks whether the driver sees that (`questions.is_same_file`). So a shared file system of an unknown kind is still protected.
  Where that file cannot be made, contents are compared. Pools and the guard of databases use the same test.
- **An output of the job's.** A file in a node's checkout is exempt from the comparison only if a worker saw it being written: by an audit hook, by fanotify, or because a file
  that the task was given, or had read, changed while it ran. The driver keeps the list (`_code/outputs.py`). A large file no longer passes for equal by its size and time, which closes one case of W23.
- **What an import may destroy.** A worker's import removes no file that it shares with the driver, unless it has made the file. It knows that from its own calls, or from a listing, taken as it began, of the folders
  in which the driver's imports removed something. It empties no shared file that the driver's Python code has touched. Any other gets what the import wrote, unless it already begins with that.

## Tests

`inode_of_the_drivers`, `whatever_its_change_time` and `drivers_clock_is_wrong` in `tests/bugs/test_machines.py`, `same_size_and_time`, and the last five cases of `tests/test_job_files.py`.
No real network file system was tried.

## Cost

- A round trip for each file that a worker writes in a checkout, and one for each outermost import. The driver remembers the path of each file that it writes.
- Each worker reads a large file of a checkout once, as the driver does, even if sizes and times are equal.
- A file that only a subprocess has written in a checkout is refused if the driver has another one there, unless its path was an argument of the task.
- A module that was imported before tenure, and may write a named file in native code, is refused once that file has grown, however old the file was.
- Machines that mount one export under two names no longer share its folders. They are treated as having checkouts of their own.

## Leads

By reading: an import no longer removes a shared file that an earlier job's worker left, since that looks like the driver's output.

## Review

Imports that make and remove temporary files and folders in a shared folder were tried. That found two regressions, whose cases are in `tests/bugs/test_data_versions.py`.

- **Mended: `reads_back_its_output`.** What native code or a forked child wrote in a folder that a task had made was no output, and was refused if the driver had an older file.
  Now all counts that is in a folder which a worker's Python code has made. `old_files_around_it` checks that nothing else does. A folder that native code makes is not seen, as under "Cost".
- **Narrowed: `leaves_no_native_temporary_file`.** If a module was imported before tenure, the driver does not know in which folders it removed something. So a file that native code made in a worker's import passed for the driver's, and stayed.
  If such a module's source may remove a file, workers now list the folders that its variables and its strings name, the current one and the temporary one. Each outermost import pays for those listings.
  **Left:** a folder that the import computes, and keeps in no variable. To remove a file without a listing would risk the driver's output.

A listing takes for new what the driver writes during a worker's import, and that was removed. Now the driver claims what its Python code has written outside an import (`driver_writes_meanwhile`).
By reading, what its native code writes in that moment can still be removed.

The four cases of `tests/test_job_files.py` about checkouts and imports pass before the fix too. They guard what worked.
