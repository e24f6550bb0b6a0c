# R184: a node whose folder is mounted `noexec` fails tasks, or changes their answers (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

One of two nodes had its folder on a file system that is mounted `noexec`, as /tmp and /var/tmp are on hardened machines. Tasks that ran a program of their package failed there for good, though the other node could have run them. A package with `try: from . import _speedups` used its native module in the driver, and its fallback in a task, with no warning.

It breaks D6, M13, M1.

## Cause

Files and lines are those of db4d1e7c.

`_require_right_to_execute` (python/tenure/_code/unpacked.py:82) checks only the folder in memory. The node's own folder is taken to allow execution.

## Proposed fix

Drop the condition on `slot.root`. The files then go to memory, or the task moves on with no retry used, as in [R19](R19-an-archive-for-a-folder.md).

## Tests

In `tests/bugs/test_operations_fourth_review.py`:

- `test_a_jobs_program_runs_though_one_nodes_folder_allows_no_execution`
