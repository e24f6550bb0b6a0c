# quants-7: Actors that repeated an import's seed were refused

A tester of clients and connectors found it at e592424b. It is a regression. Its kind is "other promise" (model-labelled).

**How it showed.** A module seeds NumPy's generator, and each actor's constructor gives it the same seed. The second actor's first draw raised `StateError`.

**The cause.** The seed was taken to end with the constructor.

**The fix.** It lasts for the actor's calls.

**The test.** Run `pytest tests -k actors_may_seed_a_generator`.
