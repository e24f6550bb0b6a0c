# shocks-2: A result's shock misses a cached function (open)

A tester of the fixes to values, generators and exit handlers found it at 9b41c703. It came with 9d59bdb4. Its kind is "wrong answer" (model-labelled).

**How it showed.** A scenario that a task had made gave a profit of 0, where one process, 0.2.0 and e592424b give 100.

**The cause,** from reading. `_Globals.share_cache` gives the result the task's cached function, which reads the task's globals. The shock goes to the result's own.

**A proposed fix.** Share the function only if the result's code changes nothing that it reads.

**The test.** Run `pytest --runxfail tests -k a_shock_is_seen_or_refused`.
