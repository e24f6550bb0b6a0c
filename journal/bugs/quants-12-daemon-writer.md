# quants-12: a daemon writer dies because its task filled a cache

**Found by** a tester of the clients. It is a regression.

**How it showed.** A module had a memo and a daemon thread that wrote audit rows. Three of six rows were lost, though the job ran on.

**Cause.** A worker whose task has changed a module ends at once, and waited for no daemon.

**Fix.** A worker that retires waits for each daemon thread that is in the job's code, unless that is blocked with no timeout on a `queue.Queue`, an event or a condition. The limits are those for other threads, so [leads-9](leads-9-thread-of-a-finished-task.md) has what is left.

**Cost.** With a daemon of the job's that polls, each such worker stays for 10 s more, or 60 s if it keeps writing.

**Test.** `test_a_daemon_thread_writes_a_finished_tasks_rows`.
