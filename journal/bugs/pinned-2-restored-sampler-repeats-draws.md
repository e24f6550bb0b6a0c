# pinned-2: A restored sampler has a copy of the global generator

A tester of packages and saved runs found it at 28793943. Its kind is "wrong answer" (model-labelled). It is a regression: its test passes on 0.2.0.

**What it takes.** A checkpoint's function keeps `random.uniform`, `np.random.rand` or a frozen SciPy distribution in a cache, the global generator is
seeded, and the job is resumed.

**How it showed.** The restored sampler has a copy of that generator, so two draws that should be independent are the same number.

**The promise.** `docs/overnight.md`: "A skipped call leaves your variables as the real one did."

**The cause**, from reading the code. `_Pickler.persistent_id` in `_resume/changes.py` does not know the global generators, so the patch has them by
value.

**The fix.** A change that has a global generator is not restored, so that call is made again.

**The test.** Run `pytest tests/resuming/test_restorations_against_unbroken_runs.py -k pythons_sampler`.
