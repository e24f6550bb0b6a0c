# shocks-2: A result's shock misses a cached function

A tester of the fixes to values, generators and exit handlers found it at 9b41c703. It came with 9d59bdb4. Its kind is "wrong answer" (model-labelled).

**How it showed.** A scenario that a task had made gave a profit of 0, where one process, 0.2.0 and e592424b give 100.

**The cause.** The result was given the task's cached function, which reads the task's globals. The shock went to the result's own, because the search for the globals that the task mentions did not enter cached functions.

**The fix.** That search enters them, so equal globals become one. If one stays apart, `_Cache` in `result_globals.py` watches the result's copy, and gives the result its own function back once that has changed.

**The cost.** Each read of such a function checks the globals that have stayed apart. Nothing was timed.

**The tests.** See `test_a_shock_is_seen_or_refused`, and the cases "the task's cache reads" and "through another name" in `tests/values/test_changes_by_results.py`.
