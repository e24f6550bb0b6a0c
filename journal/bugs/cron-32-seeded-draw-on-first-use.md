# cron-32: A seeded draw that is made on first use differs after a resume (fixed)

A tester of the operator's tools found it at 652fb6c0. Its kind is "wrong answer" (model-labelled). 0.2.0 has it too.

**What it takes.** Checkpoints share a scenario that the first of their calls draws from a seeded generator and keeps in a global, and the job is
resumed half-way.

**How it showed.** Saved names have the generator's first draw and new names its second, with no warning.

**The promise.** The manual says that a skipped call has no side effects but for its draws. It is still a silent wrong number from a seeded program,
which would be right if the draws were not repeated.

**The cause**, from reading the code. `draws.repeat` moves the generator on for the skipped call, whose assignment is not repeated.
`InputReader.note_call` excuses that variable.

**A way round it.** Draw the scenario before the checkpoints, or give it a name of its own.

**A proposed fix.** Record that a call both drew and changed a variable, and make such a call again.

**The test.** Run `pytest --runxfail tests/resuming/test_hidden_sources.py -k made_on_first_use`.

**Since then.** Its test passes, probably since c1d0317a, which was written for other bugs.
