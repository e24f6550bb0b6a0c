# pinned-6: A lost value that names a table is computed again, and its readers are not

A tester of packages and saved runs found it at 28793943. Its kind is "wrong answer" (model-labelled). It is a regression: its test passes on 0.2.0.

**What it takes.** A checkpoint writes unseeded draws to a table and returns its name, which the script passes on. That saved value is lost, and the
job is resumed.

**How it showed.** The table is written again, so saved names have the old draw and new names another.

**The promise.** `docs/overnight.md`: the names in a missing file, "and those that stem from them, are computed again".

**The cause**, from reading the code. `Reads._may_name_something` in `_resume/reads.py` counts a damaged value only if it had text that looks like a
path. 0.2.0 computed all later names again.

**The fix.** An entry says whether its value may have any text. A damaged one that may has the names after the next wait computed again, as in 0.2.0.

**The test.** Run `pytest tests/resuming/test_restorations_against_unbroken_runs.py -k the_name_of_their_table_was_lost`.
