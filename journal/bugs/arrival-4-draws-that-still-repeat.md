# arrival-4: Draws repeat after a task has taken its seed back

Found by a tester of the fixes to callers' values. Its kind is wrong answer (model-labelled). The release has it too.

**How it showed.** A task saves the state of a module's seeded generator, seeds it, restores the state and draws. Every worker silently gives the same number. A generator behind a bound method, a default argument or a SciPy distribution did so too, and those three are fixed.

**Cause.** `seeds._note_draws` stops watching a generator for good at any call of `seed` or `setstate`, even if it is back on the import's stream.

**Fix.** A seed no longer counts once the state before it has been restored. See [repeated draws](../repeated-draws.md).

**Test.** `test_two_workers_do_not_repeat_a_draw_wherever_the_generator_is`.
