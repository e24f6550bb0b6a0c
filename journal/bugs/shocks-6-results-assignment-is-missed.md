# shocks-6: A task misses what a result's method assigns (open)

A tester of the fixes to values, generators and exit handlers found it at 9b41c703. It is in 0.2.0 too. Its kind is "wrong answer" (model-labelled).

**How it showed.** A task called `scenario.apply()`, which ran `global RATE; RATE += 1`, and then read the old `RATE`.

**The cause,** from reading. `TasksGlobals._globals_for` ties a constant only if the task assigns it, and `_Variable._follow` copies only from the task to the result.

**A proposed fix.** Refuse the task if a result's code has assigned a global that the task's code mentions.

**The test.** Run `pytest --runxfail tests -k a_shock_is_seen_or_refused`.
