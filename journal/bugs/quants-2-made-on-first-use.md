# quants-2: Generators that are made on first use escaped the check

A tester of clients and connectors found it at e592424b. It is in part a regression. Its kind is "wrong answer" (model-labelled).

**How it showed.** Every task had the same numbers from a generator inside a singleton, in a thread's own storage, or in a cache that a worker's second task filled.

**The cause.** These had a shallow search of their own, which ran only after a worker's first task or a change.

**The fix.** One search serves all of a module's generators. It also runs when a cached function is first called. A generator that is no PCG keeps no trace of its seed, so tasks that draw unequal amounts from one are still missed.

**The test.** Run `pytest tests -k a_modules_sequence_does_not_start_again`.
