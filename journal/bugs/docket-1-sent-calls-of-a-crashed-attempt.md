# docket-1: A crashed attempt's calls ran among its retry's

A tester of the core found it.

**How it showed.** A task reset an actor and added ten large parts. After its worker crashed, the actor had 4, 0, 5, 1 and so on, with no error.

**The cause.** Calls that had been sent waited at the actor's node for their inputs, and another caller's could pass them.

**The fix.** A worker's unfinished calls are reported before its table goes, and the retry's follow them, as in [tally-13](tally-13-calls-of-a-lost-attempt.md).

**The test.** See `tests/ray_core/test_sent_calls_of_lost_attempts.py`.
