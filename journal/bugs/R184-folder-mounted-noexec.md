# R184: a node whose folder is mounted `noexec` fails tasks, or changes their answers (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

One of two nodes had its folder on a file system that is mounted `noexec`, as /tmp and /var/tmp are on hardened machines. Tasks that ran a program of their package failed there for good, though the other node could have run them. A package with `try: from . import _speedups` used its native module in the driver, and its fallback in a task, with no warning.

It breaks D6, M13, M1.

## Cause

Files and lines are those of db4d1e7c.

`_require_right_to_execute` (python/tenure/_code/unpacked.py:82) checks only the folder in memory. The node's own folder is taken to allow execution.

## Outcome

Fixed, with a regression that the review found. If a job's files have a program or a library, and the node's folder is mounted `noexec`, they go to memory.

Hardened machines mount `/dev/shm` so too. To refuse the files there would fail every job that merely has an executable script. So they stay on the disk, and a worker gives its task up only when that
imports such a module, loads such a library or starts such a program, even if it catches the error. The task then moves on with no retry used.

The cost: a package's fallback no longer runs on such a node, so its task fails if no node allows execution. A worker cannot see what a shell or native code starts, nor `os.access`. Those find that the file cannot be run, as before.

## Tests

In `tests/bugs/test_operations_fourth_review.py`:

- `test_a_jobs_program_runs_though_one_nodes_folder_allows_no_execution`

In `tests/bugs/test_folders_and_drains.py`:

- `test_a_task_leaves_a_hardened_node_and_does_not_take_its_fallback`
- `test_a_hardened_node_runs_a_task_that_starts_none_of_its_jobs_programs`, which guards what was right before

## Review

A regression is open. If the folder is `noexec` and memory is not, the folder is refused even if memory then has no room or is read-only. A job with an executable file that it never starts used to run there. Its tasks now move, or fail with an error that names both causes.
To go back to the disk needs a mark there, or a later worker that finds room in memory would not see what earlier tasks wrote.

The test is `test_a_task_that_starts_no_program_runs_though_its_files_fit_only_on_a_disk`, in `tests/bugs/test_review_of_folders.py`. See also the review of [R182](R182-odd-characters-in-a-nodes-folder.md#review).
