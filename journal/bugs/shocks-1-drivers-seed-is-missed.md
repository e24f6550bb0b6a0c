# shocks-1: A task misses the driver's new seed

A tester of the fixes to values, generators and exit handlers found it at 9b41c703. It came back with 697761d9: e592424b is right or raises, and 0.2.0 is wrong. Its kind is "wrong answer" (model-labelled).

**How it showed.** The driver called `model.reset()` before each of three scenarios, for common random numbers. They drew 837, 261 and 109, where one process draws 837 each time. After two workers' tasks had each assigned `RNG = default_rng(7)`, four tasks drew 625, 625, 684 and 684. That case has no test.

**The cause,** from reading. `leftovers._Baseline` treats generators as local, so the worker stays. `FirstDraws.answer` notices the driver's new generator only at a worker's first draw, and keeps a task's seed under another key. Nothing watches a generator that a task has assigned.

**A proposed fix.** Replace the worker once a task has seeded or assigned a generator, and refuse a later draw if the driver has another one. Or undo the fix of quants-15, which was a plain error.

**The test.** Run `pytest --runxfail tests -k draws_from_the_drivers_new_seed`.

**The fix.** The fix of quants-15 is undone, so a task that changes a module's generator is its worker's last again. The test now passes.
