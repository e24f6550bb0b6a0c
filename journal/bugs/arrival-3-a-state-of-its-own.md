# arrival-3: A task that set a generator's state was refused

Found by a tester of the fixes to callers' values. Its kind is other promise (model-labelled). The release was right.

**How it showed.** Each task gave a module's seeded generator a stream of its own, with `set_state` or a jumped state. They raised `StateError` for repeating draws.

**Cause.** `seeds._stream_of` noticed a new seed, but not a new state.

**Fix.** `streams.Stream.has_left` now tells a new state from draws.

**Test.** `test_each_task_may_give_a_modules_generator_a_state_of_its_own`.
