# design-2: A generator method yielded its fallback

Predicted by a review of the core, and then shown on real processes. It gave -1 for 5000 during a pause of its driver.

**Cause.** It is [record-4](record-4-fallback-of-a-call.md) for items.

**Fix.** Answers and items pass the same check, in `actors/answers.rs`.

**Tests.** `test_a_generator_methods_fallback_for_its_paused_driver_does_not_count`.
