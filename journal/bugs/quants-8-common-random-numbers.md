# quants-8: Common random numbers were refused

A tester of clients and connectors found it at e592424b. It is a regression. Its kind is "other promise" (model-labelled).

**How it showed.** Tasks raised `StateError` if each put a newly seeded generator in a module's dict, used a cached seed sequence, or had one of a per-worker object's equal generators.

**The cause.** All were taken for copies of one stream.

**The fix.** Counting an assignment to an item as a seed hid real repeats (shocks-3), so that case is still refused. A sequence counts only once it has spawned, and an object's equal generators are numbered.

**The test.** Run `pytest tests -k common_random_numbers_are_not_refused`.
