# pinned-4: A restored view no longer shares its array's memory (open)

A tester of packages and saved runs found it at 28793943. Its kind is "wrong answer" (model-labelled). It is no regression: 0.2.0 fails too.

**What it takes.** A checkpoint's function leaves a new view of an array in a variable, as in `rest = rest[1:]`, and the job is resumed.

**How it showed.** The view is restored as a copy, so later writes miss the array, and half its cells stayed 0.

**The promise.** `docs/overnight.md`: "A skipped call leaves your variables as the real one did."

**The cause**, from reading the code. `_dump` in `_resume/changes.py` pickles the view by value, and `restore` checks only digests. A data frame that
a call changed in place is likewise parted from an array that shared its memory.

**A way round it.** Keep an index, and make the view in each call.

**A proposed fix.** Make no patch that has an array which does not own its memory, so that the function is called again.

**The test.** Run `pytest --runxfail tests/resuming/test_restorations_against_unbroken_runs.py -k rest_of_an_array`.
