# cron-34: A half-saved run of 0.2.0 still mixes two dates or two draws (open)

A tester of the operator's tools found it at 2076587a. Its kind is "wrong answer" (model-labelled). 0.2.0 has it too. It is what the fixes of cron-14
and cron-32 left.

**What it takes.** A half-saved run of 0.2.0 is resumed, and its functions import a module that reads the date, or fill a cache from a seeded
generator, or take seeds from a counter.

**How it showed.** Saved and new names have different dates or draws, or repeat a seed. A run of this release is refused or comes out right.

**The promise.** `CHANGELOG.md`: the values of version 1 are used "where its digests covered their inputs, and the others are computed again".

**The cause**, from reading the code. Version 1 records neither what a call imported nor what it changed, and its entries are loaded as if there was
nothing.

**A way round it.** Start such a run afresh after the upgrade.

**A proposed fix.** Call the function of an entry of version 1 if its code can import a module that is not loaded, or change a variable.

**The test.** Run `pytest --runxfail tests/resuming/test_old_and_copied_runs.py -k format_1_gives_all_desks_one_input`.
