# pinned-4: A restored view no longer shares its array's memory

A tester of packages and saved runs found it at 28793943. Its kind is "wrong answer" (model-labelled). It is no regression: 0.2.0 fails too.

**What it takes.** A checkpoint's function leaves a new view of an array in a variable, as in `rest = rest[1:]`, and the job is resumed.

**How it showed.** The view is restored as a copy, so later writes miss the array, and half its cells stayed 0.

**The promise.** `docs/overnight.md`: "A skipped call leaves your variables as the real one did."

**The cause**, from reading the code. `_dump` in `_resume/changes.py` pickles the view by value, and `restore` checks only digests. A data frame that
a call changed in place is likewise parted from an array that shared its memory.

**The fix.** A change that has a view of an array, or a part of a frame, is not restored, so that call is made again.

**The test.** Run `pytest tests/resuming/test_restorations_against_unbroken_runs.py -k rest_of_an_array`.
