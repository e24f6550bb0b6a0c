# W70: an attempt that was running when its node was cut off may leave its file short (open)

It is what remained of [W9](W9-repeat-cut-short.md) after K5. **It is fixed for files that the task's Python code empties or adds to, and for subprocesses that it has yet to start.
A file that native code or a running subprocess opens ends whole only if it is opened once and written within 30 s.**

## How it showed

A task computes, and then writes its file. Its node is cut off, and the task succeeds elsewhere. The first attempt then opens the file. If the cut had
outlasted the verdict and healed during the writing, the node killed that attempt, and the file stayed short with no error. Reasoned: the same goes for the
tasks that such an attempt submits to its own node.

## Cause

Nobody can reach the attempt, and a node that hears its own verdict ends all its workers, since their handles and their owners' tables no longer count.

## Fix

An attempt is stopped where it would do the harm. Before Python code empties, truncates or removes a file that has data, or starts a subprocess, an
audit hook (`_fencing.py`) waits until the node has a lease from the task's submitter (`runner/lease_waits.rs`). Behind a cut it gets none. If the task
has succeeded meanwhile, or the node has had its verdict, the worker is killed there, and the file is never touched. Other work runs on, and the wait
does not count against a time limit, so a driver that is paused within its grace period loses nothing. If the submitter has not answered for 25 s, the
worker is killed, and the attempt is handed back.

The same wait comes before Python code reopens, for writing, a file that its task has itself begun afresh. A task that wrote a header and then appended
its rows in parts used to add the rest of them to the finished file. A file that a task only ever appends to, such as a log, is not held up.

For native code there is a second defence. A dead node's worker is given up at once, as before. It is never heard again and starts no other task,
and what it has pinned stays until it exits. But it is
not killed while it, or a subprocess in its process group, has a file open for writing that ends where it has got to (`workers/writes.rs` in the node). It is killed when it has none left, when
its task ends, when memory is low, or after 30 s. A file that it appends to does not count, nor does one that another attempt has written further.

Three other fixes were weighed, and not built:

- Letting every running attempt finish. One that had not opened its file would then do so, perhaps hours after its job had ended.
- Killing a running attempt when its lease ends. Every pause of a driver for 1.2 s would cost all its running work, and every value that its workers own.
- Stopping it with a signal until the lease is renewed. That loses no work, and would keep most attempts from reopening the file. But nothing would run
  while a driver is paused, and the runner would have to tell its own stops from frozen workers. It would also keep the attempt's file locks from its replacement, and do nothing
  when the node's own process is what has stalled, as in the test.

No fix in the runtime can be complete. A machine may pause between any check and the native call that empties the file, wake after the task has succeeded,
make that call, and die. Only the file system could refuse the call.

## What a user still sees, and how to avoid it

After a cut, the other attempt may still reopen a finished task's file: in native code, in a subprocess that was already running, or in a child task
on its own side of the cut, once that has healed or has lasted 25 s. The file is short while it is written again. It stays short if that attempt:

- closes it between parts, appends to it, or writes at chosen offsets, as HDF5 does;
- waits in `get` or for a lease before it has closed it, or needs over 30 s more;
- dies with its machine.

A task that adds to a file that it has begun waits for its driver, and is killed after 25 s. So it runs twice if the driver is paused for 30 s with no head. The file ends whole, but a log that it only appends to has its lines twice.
`through_a_long_pause` in `tests/bugs/test_fencing.py` shows that, and is expected to fail. The node cannot tell that pause from a cut. Going on would spoil a finished file, and waiting without end gave the two hangs below, so no fix is left to try.

Two attempts that are both within reach may append to one file at once (`attempts_within_reach` in `tests/bugs/test_leftover_cases.py`, which is expected to fail). Have the task write under another name, and rename the file when it is whole.

## Second attempt

A child on its parent's side of the cut had a lease from its parent's node, and so emptied the file even through Python. A write now waits to hear from the
job's driver as well ([R23](R23-children-of-a-late-attempt.md)). If the cut outlasts the verdict and heals, the child is killed where it waits.
If it heals sooner, the child writes the file again, and the end of the job waits for it. So while a driver is paused, nested tasks stop at such a write too.

The wait for the driver ends after 25 s, and the child then goes on. Killing it would only have its parent's node send it again, and a wait without end gave the two hangs below.
Failing such a child is left to try. The test is `parents_side_of_a_cut` in `tests/bugs/test_given_up_attempts.py`.

Nothing new was built for native code. It would take a system call filter that holds up `open`, and that forbids `sudo` and other setuid programs in every task.

## Tests

In `tests/bugs/test_checked.py`: `was_running_when_its_node_was_cut_off`, which was expected to fail, `not_spared_for_a_log`, and `whose_subprocess_has_reopened`.
`writes_its_file_in_parts` shows what is left, and is expected to fail.

In `tests/bugs/test_fencing.py`: `a_silent_nodes_attempt`, which demands that the file is never short, and `waits_for_its_paused_driver`.

Changed: `was_running_when_its_node_was_cut_off`, `writes_its_file_in_parts`, and `comes_back_after_its_task_has_returned` in `tests/test_repeats.py`.
Each waits for the old attempt to empty the file, which Python's `open` no longer does. They now call the C library's `creat`. Their faults and checks are the same.

## Cost

A node that has rejoined may lack such a worker's CPU for up to 30 s, and the task's side effects go on for as long. Any file that it has open for
writing has that effect, even an empty lock file or a log that was opened with `"w"`.

A task that writes a file in parts now waits for a lease before each part: 5,000 small appends took 1.7 s and not 0.35 s, on a busy machine. Each wait for a lease costs an exchange with the node, and a round trip to the submitter if the lease has ended. While a driver is paused or cut off, its
tasks stop at the first such step. The hook is native, since one in Python made `copy.deepcopy` 2.6 times as slow. It adds about 30 ns to each
audited call, such as `id`, measured on a busy machine. It uses `PySys_AddAuditHook`, which is outside the stable ABI. The protocol has a new kind of `Stop`.

## Review

Before the wait for a lease was added, an independent attack wrote the file with `numpy.savez`, and with pandas in chunks, plain and compressed. Each ended whole.

A second attack, on the wait for a lease, found two hangs that it had caused, since the wait had no end:

- An attempt behind a cut waited with a file lock held, so its replacement waited for as long as the cut lasted.
- With no head, a dead driver's tasks kept their CPUs from other jobs for good.

The limit of 25 s cures both, and each still costs that long. With no head, a driver that is paused for longer has such a task run again, which uses up no
retry. `does_not_keep_a_lock` and `on_which_no_verdict_comes` in `tests/bugs/test_fencing.py` show them. Both scenes timed out without the limit.

Nothing broke when files were rewritten from threads, signal handlers, `__del__`, forked children, `preexec_fn`, a `multiprocessing` pool, a rotating log,
or a pool's worker as it exited. Nor did it with `cancel` or a time limit in a loop of rewrites, with no head, or when the killed worker owned values.
Through a driver's pause of 15 s, each task ran once.

The wait before an append was reviewed later, and kept. A task of 200 appends gave the right file with the head killed, with its driver paused for 15 s, and with both. It ran once, and ended 3 to 4 s later
after a pause, since it no longer works during one. After a pause of 30 s it ran twice, as a task that empties a file does, where it used to finish meanwhile. Appends from threads, forked children and a signal handler were right.

The stopping of subprocesses was only read, beyond its test. A subprocess that writes a log with `>` now keeps a dead node's attempt alive for up to 30 s, as the worker's own log does.

## Outcome

Tried, for the ways in which the runtime itself set off the harm. With [R176](R176-cleanup-of-an-orphan.md) and [R180](R180-read-that-fails-with-a-file-open.md) fixed, neither an interrupt nor a failed read
makes an attempt close a file that another has written further. And the end of a job now waits for [the descendants of a lost attempt](R175-orphaned-grandchildren.md).

That mends none of this page's own cases, which are still expected to fail. They open the file in native code, or wait for a driver that cannot be told from a cut.
Nothing holds up a write to a file that is already open, so an attempt behind a cut that raises by itself may still add an ending to a finished file.
