# Output and failures that nobody reads

**Logs.** A head or node wrote its log from its loop, so a full pipe stopped it. Now one thread writes, from a queue of
1 MiB, and what does not fit is dropped and counted. Making the descriptor non-blocking was rejected, because that flag is
shared with every process that has the pipe. Panics and the fork server's output use such a queue too. A driver already showed
output on a thread, but waited for it at exit. It now gives up on a stream that takes nothing for 5 s.

**Crashes.** A worker that gets a segmentation fault cannot send anything. Its first standard error is a file in memory, which
never blocks. `faulthandler` writes there, and the node forwards the last 16 KiB once the worker is dead.

**Failures.** A job whose last task failed unread looked like a success. Warning as soon as a task fails would also warn of
errors that the program goes on to handle. Warning from a handle's destructor would miss a task whose handle was dropped
before it failed, and could not see a borrower's read. Only the owner knows when nobody can read a failure any more, so it
reports then. A reader that is given an error tells the owner with `Acknowledge`. A task that succeeds costs no message.

The alternatives here were reasoned about, not built.
