# shocks-9: A heartbeat keeps a retired worker for a minute (open)

A tester of the fixes to values, generators and exit handlers found it at 9b41c703. It came with aa860f55. Its kind is "wrong answer" (model-labelled).

**How it showed.** After 12 tasks on one CPU, 12 workers were alive. The script took 62 s, and 3 s at e592424b. A status file went back and forth between an old value and the last. A daemon that only slept kept a file's lock from each next task for 10 s.

**The cause,** from reading. `threads.note_daemons` takes any daemon in the job's code for unfinished work, and its own writes renew the wait in `await_left`.

**A proposed fix.** Give daemons a few seconds in all, and end the wait when the job ends.

**The test.** Run `pytest --runxfail tests -k an_endless_daemon_does_not_keep`.
