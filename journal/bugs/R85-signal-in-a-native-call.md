# R85: a shutdown's SIGTERM cut short what native code read

[A later rule](../disrupted-attempts.md) has replaced the fixes on this page, and says what is left.

Found by a tester of the operator's tools, at e9aff426.

## How it showed

SIGTERM went to all of a node's processes while a task was in C's `fscanf` on a FIFO. The task returned the sum of half its input.

## Cause

Python installs its handlers without `SA_RESTART`, so the read failed with `EINTR`, and the task took that for the end.

## Fix

Every handler by which a worker survives SIGTERM or SIGINT has `SA_RESTART` (`_signals.py`). The signal that interrupts a cancelled task still ends a call.

A worker that is to [die with its task's subprocesses](W151-subprocesses-in-a-shutdown.md) must not go on waiting for them. For that one alone, a timer ends the call 0.1 s later (`worker/sigterm.rs`).

## Tests

- `test_a_shutdown_does_not_cut_short_what_native_code_reads` in `tests/bugs/test_procedures.py`.
- `test_a_signal_that_a_worker_survives_does_not_fail_a_native_call` and `waits_for_a_childs_answer` in `tests/bugs/test_signals.py`.

## Cost

Each worker holds one kernel timer.

## The same mistake elsewhere

The signal for a cancelled task could meet the worker's next task, whose native call then failed. That was 11 wrong results in 2,970 cancels of short tasks.

Now the node interrupts a task only when it knows that no later one has started (`runner/halting.rs`), and a worker that has been sent an interrupt starts no further task.
So a cancel that comes just too late also costs the start of a worker. Test: `test_a_cancel_does_not_fail_a_native_call_of_the_workers_next_task`.

## What is left

The kernel never restarts `poll`, `select`, `sleep` or a read from a socket with a timeout. Native code that does not try those again still sees them fail. The test's `poll` case shows it.

Only an ignored or blocked signal spares them. But both states outlast `exec`, and `system` and `posix_spawn` run no fork handlers, so a task's subprocesses could no longer be terminated.
Running every signalled task again would undo the drain. Neither was built.

A task that sets a handler of its own with `signal.signal`, and puts the old one back, clears `SA_RESTART`.

## Review

Tried: cancels of short and long tasks with native calls, in one line at a worker, and shutdowns during tasks with subprocesses. Nothing new was found.
A subprocess that native code reaps, and that is signalled before its worker, still gives its status to the task, as [W151](W151-subprocesses-in-a-shutdown.md) says.
