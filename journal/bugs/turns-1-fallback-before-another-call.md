# turns-1: Fallback before another call

A tester of the fixes to actors and caps found it. Its kind is "wrong answer" (model-labelled).

**How it showed.** A task catches `ActorUnavailableError` while its actor's node is paused, and skips that trade. The next trade's call is answered, so the short total counts.

**The cause.** `makes_up_for` in `actors/own_calls.rs` takes any later call to that actor for the repeat, even that of another item in a chunk. Before 400dcd9a the read raised. 0.2.0 is wrong too.

**The fix.** A call is a repeat only if it has the same actor, method and arguments, and was made after a failure had been read. That holds in methods too. A `Queue` marks its ticket and its timeout as no part of the arguments.
The first try hashed the arguments' pickle, and refused the repeat of a call that had an object of the script's, because such a pickle has a date. Those arguments are now compared by their digest.

**The cost.** A worker hashes the arguments of each call to an actor, and pickles them twice if they have the script's classes or functions. That was not measured. A repeat with a new `put` or an attempt's number among its arguments is refused.

**What is left.** A loop that skips one of several equal calls makes the very calls of a loop that repeats one. Only refusing every repeat would stop it, and that was [docket-3](docket-3-repeated-call-is-thrown-away.md).

**The tests.** See `tests/ray_core/test_fallbacks_before_other_calls.py`.
