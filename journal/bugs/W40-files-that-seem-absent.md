# W40: a task is told that a file of the driver's does not exist (partly open)

## How it showed

With no `working_dir` and no shared folder, `os.path.exists("override.csv")` was false in a task. So were `isdir` and `isfile`, and a task
that caught `FileNotFoundError` took its default.

## Cause

Only packages are sent, and `stat` raises no audit event for the hook of [W20](W20-data-outside-packages.md).

## Fix

A worker that lacks the driver's folders wraps `os.stat`, `os.lstat` and `os.access`, and watches `open` (`_code/unsent.py`). It notes each path
that the job's own code looks for in vain, if that stands for one of the driver's. When the task has returned, it asks the driver about those
that are still missing, and fails the task if the driver has one. Later calls of that function in that worker fail too, since they may use what
the first has cached. Raising at once would have failed `if not exists("out"): makedirs("out")` and every check for a cache that is then written.

The driver no longer keeps its answers (`_code/questions.py`). It used to, so a listing missed a file that the driver had made since the first one.

## What is left

Each of these looks the same as a program that is right today, so it is not refused:

- A module that looks for the file as it is imported. Often no task depends on the answer.
- A task that finds no file, and writes one with defaults. That is what a cache or an output looks like.
- Hidden files such as `.env`, which may be each machine's own, and the searches of installed libraries and native code.

Sending the file on demand would be right in all of them, and was not built. The task's directory is the node's, where other jobs would find
the file, and it may be a secret.

## Tests

In `tests/bugs/test_shipped_code.py`: `task_does_not_go_on_without`, `driver_makes_after_a_task_has_looked` and `output_or_a_cache_that_it_then_makes`.
The first replaces `test_a_known_difference_from_one_process_is_gone[W40]`, which took only `True` for an answer, and no error.
`import_does_not_go_on_without` is expected to fail.

## Cost

A task that would only have read the driver's cache, and computes the value without writing it, now fails. Nothing tells it from one that passes
over an override. By reasoning: in such a worker each `stat` takes one more Python call, and a task that leaves a path missing takes a round
trip to the driver's Python thread. So does each listing of one of the driver's folders, and not only the first. Every task makes one more Python call.
