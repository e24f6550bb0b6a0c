# quants-1: A module's sequence started again for each task

A tester of clients and connectors found it at e592424b. It is a regression. Its kind is "wrong answer" (model-labelled).

**How it showed.** All tasks drew the same points from a module's Sobol engine. So they do if a module counts out seeds, or seeds a global generator behind a flag.

**The cause.** Each task has its caller's state, so a change to a module ends with its task. The check of draws did not know SciPy's engines.

**The fix.** An engine is watched as any generator is, and `reset` counts as a seed. A counter and a flag are still open. They look like any other change that a task leaves, and NumPy has no hook by which to see a seed. Refusing every such change would refuse every cache.

**The test.** Run `pytest tests -k a_modules_sequence_does_not_start_again`.
