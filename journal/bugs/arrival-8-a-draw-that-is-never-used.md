# arrival-8: A fit that draws a seed and never uses it is refused (open)

Found by a tester of the fixes to callers' values. Its kind is other promise (model-labelled). The release was right.

**How it showed.** A module calls `numpy.random.seed(0)` as it is imported, and its tasks fit scikit-learn's `SVC`. The second task raises `StateError`, though no result depends on the draw. `docs/state.md` describes this refusal, so it is a cost of that check.

**Cause.** `seeds.confirm` cannot know whether a draw matters, and `SVC.fit` always draws one seed.

**Proposed fix.** Tasks that follow each other in one worker are no longer refused. No exact fix is known for a second worker: see [repeated draws](../repeated-draws.md). Nothing was built, since whether a draw matters shows only in the result.

**Test.** `test_tasks_may_fit_a_model_that_draws_a_seed_and_never_uses_it`.
