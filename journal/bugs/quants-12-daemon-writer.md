# quants-12: a daemon writer dies because its task filled a cache

**Found by** a tester of the clients. It is a regression.

**How it showed.** A module had a memo and a daemon thread that wrote audit rows. Three of six rows were lost, though the job ran on.

**Cause.** A worker whose task has changed a module ends at once, and waited for no daemon.

**Fix.** A worker that retires waits for each daemon thread that is in the job's code, unless that is blocked with no timeout on a `queue.Queue`, an event or a condition. [shocks-9](shocks-9-heartbeat-keeps-a-retired-worker.md) has the limits of that wait.

**Cost.** With a daemon of the job's that polls, each such worker stays for 5 s more.

**Test.** `test_a_daemon_thread_writes_a_finished_tasks_rows`.
