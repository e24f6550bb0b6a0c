# system-1: a lost attempt's subprocess writes into the next attempt's file

**Found by** a tester of processes and commands. It is known-15, first seen on real machines, where 35 of 1,305 files were wrong.

**How it showed.** A task ran `timeout 100 solver`, or used `start_new_session`. After a time limit, a killed worker, a killed node or a pause, the solver ran on beside the retry.

**Cause.** The kill, the lifeline and the timer each reached one process group, and a signal to that group was taken to mean that nothing was left.

**Fix.** There are two layers, which [the design](../../docs/design/attempts.md#an-attempts-processes) describes.

1. Every process inherits a tag of its worker and attempt. The node, or the fork server if the node is dead or stalled, kills those with the tag and waits for their exits.
2. A seccomp filter holds `setsid` and `setpgid` until the coming group has a lifeline and a timer. That covers a freezer, and the death of all the node's processes at once.

A subreaper was proposed for the first layer, and was not built. One for each worker needs another process, and one for all cannot tell whose an orphan is.
Neither can tell a lost attempt's process from a finished task's daemon, which is documented to run on. The tag does both, and works after the fork server has died.

**Cost.** A worker that dies in a task is reported only after `/proc` has been read. Each `setsid` and `setpgid` waits for the fork server, and can fail with `EINTR` under a signal
handler that does not restart calls. A node that is not root sets `no_new_privs` on its workers, so `sudo` fails in tasks unless `TENURE_ALLOW_SETUID=1` is set.
A task cannot install a seccomp listener of its own. A worker that leaves a daemon also leaves one idle process, which answers that daemon's calls.

**What is left.** A server that a finished task started outside the group is a daemon, even if a lost attempt has given it work. No fix exists for that: it is like a database on another machine, and to kill it would lose the work that other tasks have given it. A process that `sudo` runs as another user cannot be killed.

**Test.** `test_a_lost_attempts_solver_does_not_write_to_the_next_attempts_file`, `test_subprocesses_in_sessions_of_their_own_run_no_more`, and `tests/attempts/test_daemons_and_lost_attempts.py`.

**The load.** `make test-solvers` runs 2,000 such tasks under kills, pauses, freezes and cuts. Its author wrote none of the fix. On 0.2.0, seed 1 gave 19 wrong files in 400. With the fix it gave none in 2,000, under 250 faults that made 513 tasks run again. Seed 2 gave none in 2,000 under 385 faults.

**A second reading** agreed that what is left has no fix.
