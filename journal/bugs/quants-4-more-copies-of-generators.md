# quants-4: More copies of generators were not watched

A tester of clients and connectors found it at e592424b. Its kind is "wrong answer" (model-labelled).

**How it showed.** Tasks repeated draws after a builder had seeded NumPy's generator or assigned one to a global. They also did from a generator in the class of an argument, and from one that the script makes on first use.

**The cause.** A builder's seed was compared only if NumPy's generator was loaded already, and only its value was searched. Nothing looked at the other two.

**The fix.** Builders share the imports' test of a seed, and their globals are searched too. A generator among the attributes of an argument's class has an origin, as one in a function's globals has. A worker also notes when one of the script's globals stops being `None`, or one of its cached functions is first called. If that holds a generator, only one worker may make it with that seed.

**What is left.** A generator inside an object that the script makes on first use may have served only to build that object. So only the draws of a worker's later tasks count.

**The test.** Run `pytest tests -k tasks_do_not_repeat_each_others_draws`. The case that is left is `inside an object, in each worker's first task`.
