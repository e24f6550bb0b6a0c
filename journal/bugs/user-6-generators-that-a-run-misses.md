# user-6: a resumed job repeats the draws of a generator that it cannot see

**Found by** a tester who wrote a user's programs.

**How it showed.** The second launch drew the saved scenarios again, with no error. The seeded generator was behind `functools.cache`, or was SciPy's `qmc.Sobol`.

**Cause**, as the tester gave it. The search for generators does not reach a cache's results, and a Sobol engine keeps its position apart from its generator.

**Fix.** A cache's results are read, and whatever a call changes is restored. [The changes of skipped calls](../changes-of-skipped-calls.md) has the design and its costs.

**Test.** `tests/resuming/test_dates_and_generators.py` has `test_a_resumed_job_does_not_repeat_the_draws_of_a_generator_that_it_cannot_see`.
