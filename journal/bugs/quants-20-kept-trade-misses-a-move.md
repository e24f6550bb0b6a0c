# quants-20: A trade that an actor keeps misses the actor's market move

A tester of the clients found it. Its kind is "wrong answer" (model-labelled).

**How it showed.** The actor changed `FX` and cleared its caches. A kept trade still had the old value, if it read through a cached helper or a memo, or if its class had any method that writes to `FX`. An argument's write to a table was lost to the actor.

**The cause.** The argument's code had its own copy of a global for as long as the digests were equal, and for good if that code might change it.

**The fix.** If the caller has changed none of the globals that both have, the argument's code gets the actor's very objects. It is all or none, because a shared memo would have results of the setting that the caller has changed.

**The cost.** At the first read of any global by an argument's code, the actor takes the digest of each global that both have.

**What is left.** A global that the actor's own code does not visibly change is no longer shared, since that caused [traders-4](traders-4-callers-reset-is-missed.md). So an argument's write to it is lost to the actor, as in 0.2.0.
Nothing is shared if the caller has changed one of those globals, if the argument's code assigns a global or changes one that the actor lacks, or if the argument has a second reference to one. A class attribute or a default such as `fx=FX` is a copy, since calls of actors have no anchors. No fix for these has been tried.

**The test.** See `test_a_trade_that_an_actor_keeps_follows_its_market` in `tests/ray_core/test_what_actors_keep.py`. The cases of `UNSHARED` are the sound programs that sharing must not break.

**Closed** by [one namespace for the script](../one-namespace-for-the-script.md), which deleted the mechanism above. It gives the right answer, and raises if the caller has changed one of the actor's globals.
