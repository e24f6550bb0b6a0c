# traders-5: Draws that only fill a module's cache were refused

A tester of the clients found it. It is a regression since 0.2.0, and its kind is "other promise" (model-labelled).

**How it showed.** A cached function made an engine, whose constructor drew its paths from its own seeded generator. Tasks only read those, and the second worker's raised `StateError`. So it did if a cached function drew from its module's generator.

**The cause.** The check sees only that each worker has drawn from a generator with the same seed.

**The fix.** The engine is let through if it alone holds the generator, and the job's source uses that attribute only while an object is being made. Any draw by a later task of that worker still counts.

**What is left.** The cached function that draws from its module's generator is still refused. Nothing was tried for it.

**The test.** Run `pytest tests -k "may_start_a_sequence_again or draws_that_follow_a_constructors"`.
