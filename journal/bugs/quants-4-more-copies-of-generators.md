# quants-4: More copies of generators were not watched

A tester of clients and connectors found it at e592424b. Its kind is "wrong answer" (model-labelled).

**How it showed.** Tasks repeated draws after a builder had seeded NumPy's generator or assigned one to a global. They still do from a generator in the class of an argument, or one that the script makes on first use.

**The cause.** A builder's seed was compared only if NumPy's generator was loaded already, and only its value was searched.

**The fix.** Builders share the imports' test of a seed, and their globals are searched too. Nothing was built for the other two.

**The test.** Run `pytest tests -k tasks_do_not_repeat_each_others_draws`.
