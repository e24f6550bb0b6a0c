# shocks-9: A heartbeat keeps a retired worker for a minute

A tester of the fixes to values, generators and exit handlers found it at 9b41c703. It came with aa860f55. Its kind is "wrong answer" (model-labelled).

**How it showed.** After 12 tasks on one CPU, 12 workers were alive. The script took 62 s, and 3 s at e592424b. A status file went back and forth between an old value and the last. A daemon that only slept kept a file's lock from each next task for 10 s.

**The cause.** `threads.note_daemons` takes any daemon in the job's code for unfinished work, and its own writes renew the wait in `await_left`.

**The fix.** It is narrowed, and still open. `threads.await_daemons` gives daemons 5 s, which their writes do not renew. Only a queue that shrinks does, for up to 60 s. The wait ends with the job, and a warning names each daemon that is given up.

**The cost.** A daemon that needs more than 5 s for one piece of work is cut short, with that warning. The worker searches its heap for queues once.

**What is left.** During the wait a daemon still has its old worker's values. Until it has written twice, a heartbeat looks like a thread that saves one row and ends, so any wait allows a stale write. With no wait, [quants-12](quants-12-daemon-writer.md) loses rows. To stop a daemon just before it overwrites another process's newer file was not tried.

**The tests.** `test_an_endless_daemon_does_not_keep_a_retired_worker` and `test_a_retired_workers_daemon_empties_a_long_queue` pass. `test_a_retired_workers_daemon_writes_no_old_value` is expected to fail.
