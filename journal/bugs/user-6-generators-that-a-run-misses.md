# user-6: a resumed job repeats the draws of a generator that it cannot see (open)

**Found by** a tester who wrote a user's programs.

**How it showed.** The second launch drew the saved scenarios again, with no error. The seeded generator was behind `functools.cache`, or was SciPy's `qmc.Sobol`.

**Cause**, as the tester gave it. The search for generators does not reach a cache's results, and a Sobol engine keeps its position apart from its generator. [resume-5](resume-5-seeded-job-drew-saved-scenarios.md) says what a fix needs.

**Test.** `tests/resuming/test_dates_and_generators.py` has `test_a_resumed_job_does_not_repeat_the_draws_of_a_generator_that_it_cannot_see`. That file's `OPEN_CASES` lists what still fails.
