# W9: a job that succeeded left a truncated file (open)

It is fixed, but for the cases under [What is left](#what-is-left).

## How it showed

A node paused for 2 s. Its task started again elsewhere and reopened its file. The first attempt returned, the script ended well,
and the file stayed short for good. Before that, a reader of the file saw it short although `get` had returned.

## Cause

The first outputs were accepted at once, and the driver's exit killed the other attempt wherever it had got to. The same befell a
rebuild that was begun for a silent node, if that came back.

## Fix

- The owner holds a task's outputs back while another attempt is out on a node that is not suspected (`owner/repeats.rs`). One that
  has not begun is handed back. This is skipped only for attempts that race because their task has `backup=True`: a backup, or one beside a slow node.
  If the next task of a chain has already begun on the outputs, it runs again, since it may have read the short file.
- A driver that leaves first waits for the job's rebuilds that have begun, and for attempts of tasks that have succeeded, whoever
  owns them (`node/repeats.rs`). No more rebuilds start meanwhile. Ctrl-C ends the wait.

Each wait is bounded by 10 s plus three times the function's longest run, so a repeat that hangs cannot hang the job, unless it keeps a lock from the next run.

A repeat that died after it had reopened the file still left it short, since its end released the other attempt's outputs. Now:

- An attempt whose worker dies, or that raises, spoils the outputs of every other attempt that is out or held back. The task runs once more,
  which uses up no retry.
- An attempt that is lost with its node spoils the earlier ones, and outputs that were waiting for it.
- Outputs are given up too if a later attempt is on a suspected node. After three such times, they wait for that node or its verdict, so that
  nodes which keep falling silent cannot keep a long task from finishing. Always waiting was built first, and left CPUs idle in the simulator (seed 3890).

A repeat that outlasts the bound also makes the task run once more. It is stopped if it does nothing for 20 s, since the next run may need a lock that it holds.

That now goes for each repeat that hangs, whatever the task has met before, and for a task with `backup=False`. Such a task's repeat is not stopped for doing
nothing, so it is not waited for a second time. Either kind is killed at its next write through Python, so that the next run is the last to write.
If the repeat of a task with `backup=False` keeps a lock that the next run needs, the task now waits for it, where it used to return with its file short.

## What is left

The second is shown by `backup_that_loses_its_race` in `tests/bugs/test_leftover_cases.py`, which is expected to fail. The others are reasoned. The file may stay short if:

- a repeat that outlasted the bound wakes after the next run, and empties the file in native code;
- a backup attempt loses its race, which is why the guide says not to ask for backups of such a task;
- the earlier attempt's node comes back, reopens the file, and is lost before the later attempt returns.

An attempt that was out of reach when the result became ready is [W70](W70-running-attempt-behind-a-cut.md).

## Tests

`job_that_succeeded_is_whole` in `tests/bugs`; the last three of `tests/test_repeats.py`; and the simulator's
`a_repeat_that_hangs_delays_its_result_only_for_a_while`. `a_repeat_that_dies` in `tests/bugs/test_checked.py` was expected to fail. It now has
five endings, and each was seen to fail without the fix. Its task writes the file whole on a third run, on whichever node.

The two `a_repeat_is_waited_for_though…` fail without the wait for `backup=True` and for chains. In the second, the next task counted 0 rows of 50, with no error.

`a_repeat_that_hangs_does_not_leave_the_file_short[never]` was expected to fail, and passes. `a_repeat_that_hangs_delays_its_result_only_for_a_while` pinned
that such a task runs only twice. It now demands exactly three runs, and allows 3 s more, which is the length of the third.

## Cost

No task is sent to follow one that has two attempts out: see [K83](K83-next-task-of-a-chain-runs-twice.md).

Reasoned, not measured: after a short pause of a node, a result is ready when the later attempt ends and not the earlier, which is up
to one run later. `shutdown` may wait as long. With no fault it costs one exchange with the driver's own node. There are three new messages.

A repeat that hangs, or is only that slow, costs one more run and up to one more wait. The first result is given up for it. If the repeat holds a lock that the task needs and is never stopped, as in a loop, the task waits for good.

A second fault during an overlap costs one more run, even if the lost attempt had not begun. A task that cannot be repeated, such as one that
opens its file with `"x"`, may raise where its first result would have stood.

Once a task's outputs have been given up three times, they wait for an attempt on a suspected node until that has been silent for 4 s. After eight times they wait for
its verdict, or for 10 s plus three times the function's longest run. See [S13](S13-more-seeds-that-fail.md).

## Review

An independent attack looked for endless reruns. While two nodes were paused in turn for 1.8 s each, without end, a task of 5 s with `max_retries=0` ran
six times, and returned after 25 s with its file whole. A task that always raises, with two attempts overlapping, failed with its own error.

The waits for chains and for `backup=True` were reviewed later, and kept. Both tests fail without them. The chain's repeat was reproduced with a task that reads no file, and is now K83.

## Review of the run after a hang

The second attempt took a lock that the task needs, and then hung. If it slept, it was stopped, and the result came after 30 s, also with `max_retries=1`.
If it spun, or polled every 10 ms, it was never taken for stalled. The next run waited for the lock, and there was no result after 75 s. Before the fix it came within 20 s.

That regression stays. It takes a lock and an endless loop as well as the fault, and it is a wait. The old bug took only a hang with the file open, and left that file short with no error.
`polls_under_a_lock` in `tests/bugs/test_checked.py` shows it, and is expected to fail. Killing such a repeat after the second wait is left to try.

## Review of the third run with `backup=False`

`a_repeat_that_hangs_delays_its_result_only_for_a_while` is as strict as it was. The result now comes after 25 to 26 s, of which the third run takes 3 s.
So the limit of 28 s leaves the margin that 25 s left, and a second wait for the repeat would still fail it. The count of runs is still exact.

## Outcome

Untried, for the cases that are left. The fixes of [R175](R175-orphaned-grandchildren.md) and [R176](R176-cleanup-of-an-orphan.md) are for attempts whose ancestors are lost, and these are a task's own repeats.
A repeat that has outlasted the bound is now also killed where [a failed read](R180-read-that-fails-with-a-file-open.md) would have closed an overtaken file. It can still empty one in native code, or poll under a lock.
