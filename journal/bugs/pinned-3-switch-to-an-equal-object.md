# pinned-3: A skipped call's switch to an equal object is lost

A tester of packages and saved runs found it at 28793943. Its kind is "wrong answer" (model-labelled). It is no regression: 0.2.0 fails too.

**What it takes.** A checkpoint's function binds a variable to another object with equal contents, as in `market = dict(BASE)`, or to another
sentinel, and the job is resumed.

**How it showed.** The variable keeps its old object. Later bumps change `BASE` too, so a sensitivity was 0.

**The promise.** `docs/overnight.md`: "A skipped call leaves your variables as the real one did."

**The cause**, from reading the code. `between` in `_resume/changes.py` compares only digests, which do not show which object a variable or a
container has.

**The fix.** A reading has the order of its references to mutable objects and sentinels. If a call changes that, the variable counts as changed, and all its containers are restored.

**The test.** Run `pytest tests/resuming/test_restorations_against_unbroken_runs.py -k copy_before_a_bump`.
