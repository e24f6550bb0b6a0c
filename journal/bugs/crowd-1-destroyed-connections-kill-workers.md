# crowd-1: destroying a machine's TCP connections kills its workers, and their tasks are blamed

## How it showed

A tester of limits reset a node's connections with `ss -K -t` while chains ran. Tasks with `max_retries=0` failed with `WorkerCrashedError`, which says that the worker "was killed (SIGKILL)"
and advises looking for a crash in the task or in the node's log. The log has nothing. A task with retries left should only lose one.

One node with one task is enough. It failed in every try, at 1ee611c8 too. It passes if the command spares loopback, as `ss -K -t dst ADDRESS` does.
The guarantees say that cutting off a node never changes an answer, and that a lost node uses no retry.

## Cause

The timer that kills a worker's process group at the end of its lease is a loopback TCP connection, which sends `SIGKILL` when it fails (`python/worker/group_timer.rs`). Destroying it fires it early.
The node has heard of no expired timer, so `Runner::on_exited` takes the death for the task's own.

## Fix

None yet. The fork server could look at the connection's state when a worker dies of `SIGKILL`, and report that the timer fired.

## Test

`a_task_uses_no_retry_when_all_its_machines_connections_are_destroyed`, in `tests/attempts/test_connections_that_are_destroyed.py`. It needs a kernel with `CONFIG_INET_DIAG_DESTROY`.
