# W151: a shutdown cut a task's subprocess short, and the task's result stood

[A later rule](../disrupted-attempts.md) has replaced the fixes on this page, and says what is left.

## How it showed

SIGTERM went to all of a node's processes. A task that read a subprocess's output returned half of it, with no error. With `check=True`
or a process pool, the task failed for good.

## Cause

Since [L11](L11-sigterm-to-all.md) a worker survives that signal, and its subprocesses do not. Before, the worker died too and the task
ran again.

## Fix

A worker that gets SIGTERM in a task dies of it a second later, if it has a child process or has reaped one during that task (`_worker.py`).
Its node inherits its table, and uses no retry if it is draining (`runner/lives.rs`). That also covers a task that has restored the signal's default, as
asyncio's `add_signal_handler` does when its loop closes.

## Tests

`a_shutdown_that_ends_a_tasks_subprocess` in `tests/test_draining.py`.

## Cost

Such a task starts again on another node, even if its children had all ended well. It used to finish during the drain. Each task makes
one more system call.

## What is left

The subprocess may be signalled so much sooner that the task returns before the worker's own signal comes. That is fixed where `subprocess` sees a return code of -15 or 143,
and the task has itself sent no SIGTERM. The worker then waits for a second, once in each task, and tells its node (`SubprocessTerminated`, a new request). A node that is draining
kills the worker and hands the task back. Any other lets it go on, so such a task costs a second more.

The worker also wraps `os.system` and `os.waitpid`, which `asyncio` and `multiprocessing` use. In a worker they are therefore no built-in functions, and the regression below holds for them too.

The result still stands behind a shell that goes on to its next command, or if native code reaps the subprocess. Treating every subprocess's end as a possible shutdown was built, and the shell's case passed.
But every task with a subprocess then waits for a second, and runs twice in any drain, so it was undone. The shell's status is that of a success, so nothing else tells the two apart, and no fix is left to try.
`reached_the_subprocess_first` shows the fix, and has that case, which is expected to fail.
`terminates_its_own_subprocess` shows that such a task runs once.

By reading: a retry is used if the node is signalled over a second after the worker. A daemon that an earlier task started, and that is
no child of the worker, is not seen.

## Review

The first fix broke three things that had worked, and each is mended.

- The worker's handles were lost, with `OwnerLostError`. Test: `a_shutdown_ends_loses_no_handle`.
- A task with no subprocess ran twice if an earlier one had had any. Test: `only_an_earlier_one_had_a_subprocess`.
- A worker that was signalled 50 ms before its node used a retry. Test: `before_its_node_uses_no_retry`.

With every process signalled, the node last, these then gave right results with no retry: a process pool, a `get`, an `Executor`'s call,
and a long native call. A native call beside a subprocess runs to its end before the worker dies. A task that has itself called
`ctypes.util.find_library` runs twice.

A second reviewer only read those mends. The simulator has no worker that dies of SIGTERM. The table lives in the node, and is inherited as when the node itself kills a worker in the middle of a task, so it is whole.
No way to a wrong result was found. The task's other threads go on for the second before the worker dies, and tasks that they submit then are no longer ended with it.

A third review attacked the wait for a terminated subprocess. A task that called `terminate()` and did not wait cost the worker's next task a second, since `subprocess` reaped the child there.
In a drain, that task ran twice. The worker now remembers the last 1,024 processes that it has terminated. Test: `reaps_what_an_earlier_one_terminated`. `terminate()` from a timer, and `os.killpg`, cost nothing.

One regression stays. A subprocess that is meant to die of a command's SIGTERM (`kill`, `trap 'kill 0' EXIT`, `timeout --preserve-status`) looks just like one that a shutdown has reached.
Five such tasks took 5.1 s and not 0.2 s, and one runs twice in a drain. A wrong result is worse. `terminates_its_own_subprocess` has that case, which is expected to fail.

A fourth review attacked the wrappers of `os.system` and `os.waitpid`. A task used a forked pool, a process pool, `terminate()` of `multiprocessing` and of `asyncio`, `WNOHANG` and `os.spawnlp`,
and pickled and returned `os.system`. It had the results of one process, and did not wait for the extra second. Nothing was changed.
