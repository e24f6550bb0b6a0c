# R19: on a full disk, a package's data files seemed absent

Found by a tester, in the review of e9aff426.

## How it showed

With one full node of two, half of the tasks returned 0 for 0.05, with no error. `glob` found nothing beside `__file__`.

## Cause

A worker that could not unpack a package imported it from a zip archive in memory, so `__file__` named no folder.

## Fix

That fallback is deleted. A worker that cannot use the node's folder unpacks into a private one in `/dev/shm`, which is verified and
watched in the same way. So do `working_dir` and `py_modules`, with which a worker could not start before. The node removes that folder
when it stops, and the next node does if it was killed.

If memory will not do either, because it is full, or is mounted `noexec` and the files include a program, the worker gives up its task.
The outcome does not count even if the task has caught the error. The task uses no retry, and avoids that node. It fails after 101 such
runs, with an error that gives both causes. A repair that fails now ends the same way, where it used to crash the worker.

## Tests

`packages_data_on_a_node` in `tests/bugs/test_operating.py`, and those under "No room for a job's files" in `tests/bugs/test_trusted_folders.py`.

## Cost

The files take memory that the store does not count, once for each node. Copies that no worker uses stay until a new one takes the total
over 64 MiB. A package that fits in neither place used to be imported, wrongly, and now does not run on that node.
