# R187: a backup by hard links, or a `chmod`, of a node's folder runs its tasks again (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

`cp -al` or `chmod -R go-rwx` went over a node's folder while a task ran. No byte changed, but the task was told that its file "was changed or deleted", and ran again, with `max_retries=0`. `chown -R` and `touch` do the same. With a backup during each of six runs, it failed with `OSError`. The hard links did no harm to a pool's third call, so that case may take a worker's first task.

It breaks F1, B10.

## Cause

Files and lines are those of db4d1e7c.

python/tenure/_code/unpacked.py:159 takes any new change time for a change, even if the inode, the size, the content and the time of modification are the same.

## Outcome

Open. A fix was tried and reverted. It took a new change time for no change if the file's number of links, mode, owner or group accounted for it.

## Tests

In `tests/bugs/test_operations_fourth_review.py`:

- `test_a_task_runs_once_though_its_nodes_folder_is_backed_up_or_closed_to_others`

In `tests/bugs/test_folders_and_drains.py`:

- `test_an_edit_that_is_undone_with_its_time_still_runs_the_task_again`, which guards what is right

## Review

That fix accepted a wrong answer. A file was edited in place, a task read it, and `cp -p` put it back. If the file also got a hard link or another mode before the task ended, the run counted, and gave 1 for 5.
A file's status cannot tell that from the link or the `chmod` alone. A fix would have to learn from the kernel's events whether the file was written.

The test is `test_a_task_that_read_an_edit_runs_again_though_that_was_undone_and_the_file_linked_or_closed`, in `tests/bugs/test_review_of_folders.py`.
