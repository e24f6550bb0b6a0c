# shocks-7: A lock hides a shock from a child (open)

A tester of the fixes to values, generators and exit handlers found it at 9b41c703. It is in 0.2.0 too. Its kind is "wrong answer" (model-labelled).

**How it showed.** A child read 1, where one process reads 11.

**The cause,** from reading. `puts.that_can_travel` leaves out the whole global, with no error.

**A proposed fix.** Send a mark for such a global, as `outdated` does, if its other contents have changed.

**The test.** Run `pytest --runxfail tests -k a_shock_is_seen_or_refused`.
