# P5: some of a task's output was lost

## How it showed

C's `printf`, a subprocess's last line if it had no newline, and the text of `sys.exit("...")` reached neither the driver nor `tenure logs`.

## Cause

C buffers a pipe by the block, and a worker ends with `_exit`. Nothing ended an unfinished line from the pipes. The text of `SystemExit` was never printed.

## Fix

C's `stdout` is buffered by line. When a task ends, the worker flushes it, reads what is in both pipes, and ends their unfinished lines. It prints the text of an exit.

## Tests

`what_a_task_prints` in `tests/bugs`.

## Cost

Reasoned: one `poll` that does not wait, for each task.

## Review

An independent search. Only the Python side was read, and nothing was found. No new program was run.
