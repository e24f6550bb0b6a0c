# cron-34: A half-saved run of 0.2.0 still mixes two dates or two draws

A tester of the operator's tools found it at 2076587a. Its kind is "wrong answer" (model-labelled). 0.2.0 has it too. It is what the fixes of cron-14
and cron-32 left.

**What it takes.** A half-saved run of 0.2.0 is resumed, and its functions import a module that reads the date, or fill a cache from a seeded
generator, or take seeds from a counter.

**How it showed.** Saved and new names have different dates or draws, or repeat a seed. A run of this release is refused or comes out right.

**The promise.** `CHANGELOG.md`: the values of version 1 are used "where its digests covered their inputs, and the others are computed again".

**The cause**, from reading the code. Version 1 records neither what a call imported nor what it changed, and its entries are loaded as if there was
nothing.

**The fix.** An entry of version 1 is computed again if its code would import a module of the job, has a cache, or seems to change a variable. [oncall-5](oncall-5-upgraded-run-loses-a-setting.md) adds a trial of any other doubtful call.
If a real call changes a variable that a skipped one could reach, the launch raises, and the next launch computes those entries again.

**The test.** Run `pytest tests/resuming/test_old_and_copied_runs.py -k format_1_gives_all_desks_one_input`.
