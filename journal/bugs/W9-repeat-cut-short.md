# W9: a job that succeeded left a truncated file (open)

It is fixed, but for the cases under "What is left".

## How it showed

A node paused for 2 s. Its task started again elsewhere and reopened its file. The first attempt returned, the script ended well,
and the file stayed short for good. Before that, a reader of the file saw it short although `get` had returned.

## Cause

The first outputs were accepted at once, and the driver's exit killed the other attempt wherever it had got to. The same befell a
rebuild that was begun for a silent node, if that came back.

## Fix

- The owner holds a task's outputs back while another attempt is out on a node that is not suspected (`owner/repeats.rs`). One that
  has not begun is handed back. This is skipped for `backup=True`, and if the next task of a chain has already begun on the outputs.
- A driver that leaves first waits for the job's rebuilds that have begun, and for attempts of tasks that have succeeded, whoever
  owns them (`node/repeats.rs`). No more rebuilds start meanwhile. Ctrl-C ends the wait.

Each wait is bounded by 10 s plus three times the function's longest run, so a repeat that hangs cannot hang the job.

What is left: a repeat whose own node or worker dies after it has reopened the file leaves it short, and so does one that outlasts
the bound. An attempt that was out of reach when the result became ready may reopen the file under a reader.
`a_repeat_that_dies` in `tests/bugs/test_checked.py` shows the first of these, and is expected to fail.

## Tests

`job_that_succeeded_is_whole` in `tests/bugs`; the last three of `tests/test_repeats.py`; and the simulator's
`a_repeat_that_hangs_delays_its_result_only_for_a_while`.

## Cost

Reasoned, not measured: after a short pause of a node, a result is ready when the later attempt ends and not the earlier, which is up
to one run later. `shutdown` may wait as long. With no fault it costs one exchange with the driver's own node. There are three new messages.
