# What no runtime can do about a lost attempt's side effects

Each proof gives two programs or histories that look alike and need different answers. Promise 5 says that a submitted task runs at least once, and that its side effects may repeat.

## A retry skips half a file (known-19)

Task A writes a report unless the file exists. Task B keeps a list of the payments that it has made: if the list does not exist it opens it with `"w"` and adds a line after each payment,
and otherwise it reads the list and returns it, so that nobody is paid twice. Both are killed half-way, and both retries find the file and leave it. Their system calls are the same.

Removing or hiding the file makes B pay twice. Raising fails B for one fault though it has retries, and so does any task that keeps a log for each process.
A file that was closed is no sign of a whole one either, since A may append in several steps. After a power cut, nothing says which files were open.

**Way round:** `tenure.output`, by which a program says when a file is whole.

## An old attempt writes after its lease (known-34)

In one history a machine has died. In the other it is suspended, with its clocks, just after its worker's last check and before its write. Other machines see the same silence in both, for as long as they wait.
The first needs the task to start again, or the job never ends. The second then writes as it wakes: no check can come between, since the pause may follow any check.
Only the storage could refuse that write, and a plain file takes no fencing token. The write repeats a side effect.

**Way round:** `tenure.output`, with a path for each task. A late attempt then renames a whole file, or finds its draft gone. `an_attempt_that_wakes_after_its_task_has_finished_leaves_the_file_whole` tests that.

## A shell hides that a subprocess was terminated (known-36): refuted

A task runs `solver | cat`. In one history a shutdown sends the solver SIGTERM, and reaches the node much later. In the other, the task's own `timeout` or an operator sends the same signal, and no shutdown follows.
The task sees status 0 and the same bytes in both. The second must deliver its result, which one process returns too. Any wait before that is too short for some shutdown.
Even a runtime that saw each descendant's death and its sender could not tell an operator's `kill` from the first step of a shutdown's script.

**The second reading refuted this.** The second history need not deliver its result, since a retry is always allowed. A runtime that traced every descendant could retry whenever a signal from outside the task
had killed one. That is hard but possible, so the row stays a bug.

**Way round:** check each status, as with `set -o pipefail`.

## The child of a try that raised (leads-8)

A try submits a child and raises. The child is a submitted task, so it must run. In program A it is slow, and will write a file that the retry's own child writes too. In program B it is a listener that waits for the retry.
Until A's child writes, both are only running.

| The runtime could | That fails |
|---|---|
| Start the retry after any limit | A, with a slower child |
| Wait without a limit, or raise at the limit | B, which is right today, and whose retry is due by `retry_exceptions` |
| Stop the child, at once or at its first write | A program whose retry does not submit that child again |

The two children make the same write, so it is a repeated side effect. The same happens with no retry, if a program submits both.

**Way round:** wait for children before raising, or write with `tenure.output`.

## A server does a lost attempt's work (system-1)

A finished task has left a server, and a later attempt sends it an order and is lost. In one program the server holds only that order. In another it also holds the orders of finished tasks, which will not be sent again.
The bytes on the socket do not show which. Killing the server loses the second program's work, and nothing else can withdraw an order. Raising refuses every task that leaves a server. It is the same as a database on another machine, and the order is a side effect that the retry repeats.

**Way round:** let the server write to the draft of `tenure.output`, which is removed with its attempt.

The row's other half has no such proof. A submitted script runs on when its machine is cut off from both the storage and the cluster, though it could stop itself.
