# quants-2: Generators that are made on first use escaped the check

A tester of clients and connectors found it at e592424b. It is in part a regression. Its kind is "wrong answer" (model-labelled).

**How it showed.** Every task had the same numbers from a generator inside a singleton, in a thread's own storage, or in a cache that a worker's second task filled.

**The cause.** These had a shallow search of their own, which ran only after a worker's first task or a change.

**The fix.** One search serves all of a module's generators. It also runs when a cached function is first called. If the source shows that a generator is made only once, two copies are now compared by their seed sequences. A plain Mersenne Twister has none, so two are compared by the numbers that lie ahead of both. A helper that makes the generator no longer hides it, if only the guard calls that helper.

**The cost.** A worker that makes such a Twister draws 2**24 numbers from a copy, and asks the driver about 32 questions.

**What is left.** Two Twisters are missed if their tasks' draws differ by about 2**24 or more. Tasks that draw unequal amounts are also missed if the module or the script seeds any generator again, since that may be this one.

**The test.** Run `pytest tests -k a_modules_sequence_does_not_start_again`. The case that is left is `very uneven draws`.
