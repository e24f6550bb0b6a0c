# cron-33: A name that is computed again rewrites its file, and returns only a count (open)

A tester of the operator's tools found it at 652fb6c0. Its kind is "wrong answer" (model-labelled). It is a regression: 0.2.0 has one draw. It is what
the fix of relaunch-13 left, whose page counts it under the limit on files.

**What it takes.** A checkpoint writes unseeded draws to a fixed path and returns a count or `True`, later names read that file, and the job is
resumed half-way.

**How it showed.** Saved names have the old draw and new names another. Only the relaunch itself changed the file.

**The promise.** `docs/overnight.md`: a name is computed again "with every name that stems from it".

**The cause**, from reading the code. `Reads.source_of` in `_resume/reads.py` takes a value with only numbers to show that the call changed nothing
else.

**A way round it.** Pass the checkpoint's handle, or return the path.

**A proposed fix.** Make no exception for numbers.

**The test.** Run `pytest --runxfail tests/resuming/test_hidden_sources.py -k returns_a_count`.
