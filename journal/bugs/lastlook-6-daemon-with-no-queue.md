# lastlook-6: A retired worker's daemon is cut off after 5 s (open)

A tester of the last fixes to values, generators and exit handlers found it. It came with 4fe7ab1e. 0.2.0 and 0b8efb89 are right. Its kind is "lost data" (model-labelled).

**How it showed.** A task changed a module, and left a daemon to write 70 rows in 7 s. The file had 51.

**The cause.** `threads.await_daemons` gives more than 5 s only to a queue that shrinks. That is the price of the fix of [shocks-9](shocks-9-heartbeat-keeps-a-retired-worker.md).

**A proposed fix.** Count a file that grows, or a new one, as progress. A heartbeat that rewrites one file would earn none.

**The test.** See `test_a_retired_workers_daemon_writes_all_of_a_list`.
