# lastlook-3: A generator that is made on first use is refused, though nothing repeats (open)

A tester of the last fixes to values, generators and exit handlers found it. It came with 8aaea751. 0.2.0 and 0b8efb89 are right. Its kind is "other" (model-labelled).

**How it showed.** `base().jumped(at)`, with `base` a cached function, raised `StateError` in the second worker.

**The cause.** `restarts.Check._confirm_global` counts the making of a generator as a draw. `restarts._Variable.confirm` cannot tell a task's own seeding from the flag's, which has no test.

**The fix.** Pass over a generator that still has the state of its seed sequence, and has spawned nothing. The table needs the call of `_use_made` there to go, so that each worker's first task would repeat real draws with no error.

**The test.** See `test_a_generator_that_is_made_on_first_use_may_repeat_nothing`.
