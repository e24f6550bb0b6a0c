# cron-33: A name that is computed again rewrites its file, and returns only a count

A tester of the operator's tools found it at 652fb6c0. Its kind is "wrong answer" (model-labelled). It is a regression: 0.2.0 has one draw. It is what
the fix of relaunch-13 left, whose page counts it under the limit on files.

**What it takes.** A checkpoint writes unseeded draws to a fixed path and returns a count or `True`, later names read that file, and the job is
resumed half-way.

**How it showed.** Saved names have the old draw and new names another. Only the relaunch itself changed the file.

**The promise.** `docs/overnight.md`: a name is computed again "with every name that stems from it".

**The cause**, from reading the code. `Reads.source_of` in `_resume/reads.py` takes a value with only numbers to show that the call changed nothing
else.

**The fix.** A number counts too if its call can reach a path: among its inputs, in a string of its code, or by `open`, `Path` or the environment.
Making no exception for numbers was not chosen. One early name that asks an actor for a number would then have the rest of the job computed again in every launch, as in a sample of version 1.

That left calls that write through an actor, a connection or an open file. `channels.py` now finds the ways in which each call may reach data, and a
later name that shares one with a repeated call is computed again. A library that is not known only to compute has them all. This also covers a saved
number that was lost, a function that writes in the driver with no wait after it, a writer that had failed, and a call that is made again for its
changes.

Every function of `os` and `os.path` counts as a way to files, under any name, apart from a few such as `getenv` and `join`.

**What is left.** In the libraries that mostly compute, files are recognised by the names and texts in the code. A call that reaches one under a bare
word, by a function such as SciPy's `hb_write`, is missed. Counting every use of those libraries would have most names of most jobs computed again.
The case `scipy` of `shows_no_path_and_no_write` is expected to fail.

**The test.** Run `pytest tests/resuming/test_hidden_sources.py -k "count or failed_to_write or shows_no_path"`.

**Since then.** Writes are now watched as they happen, and no code is analysed for them. See [calling functions again](../calling-functions-again.md).
