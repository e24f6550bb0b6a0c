# cron-17: A run of 0.2.0 is not refused when its date differs

A tester of the operator's tools found it at 0da81b0d. Its kind is "wrong answer" (model-labelled). It is a regression: 0.2.0 raises `ResumeError`, as
this release does for its own runs.

**What it takes.** A run that 0.2.0 saved on Monday is resumed after an upgrade and after midnight, by a script that takes the date from the clock.

**How it showed.** The launch only warns, replaces Monday's values, and succeeds with Tuesday's answer.

**The promise.** `docs/overnight.md`: "A launch that differs from its run gets a `ResumeError`". `CHANGELOG.md` has no step for this.

**The cause**, from reading the code. `Comparer.compare` in `_resume/comparison.py` never refuses for version 1, even for a plain string, whose digest
is the same in both versions.

**The fix.** An input that has only numbers, strings, dates and built-in containers has the same digest in both versions, so a difference in one refuses the launch. That waits for the earlier values of version 1 that were computed again, and holds only if they come out the same. Any other difference still has the name computed again.

**The test.** Run `pytest tests/resuming/test_hidden_sources.py -k format_1_refuses_another_date`.
