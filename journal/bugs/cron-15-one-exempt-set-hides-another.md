# cron-15: One set in `resume_despite` hides the order of another

A tester of the operator's tools found it at 0da81b0d. Its kind is "wrong answer" (model-labelled). 0.2.0 compared the order of no set.

**What it takes.** A checkpoint's function mentions two sets of strings, and the first is in `resume_despite`.

**How it showed.** A list over the second is loaded in an earlier launch's order, so its values pair with the wrong items.

**The promise.** `docs/overnight.md`: a value with a list is computed again if a set's order differs.

**The cause**, from reading the code. `Comparer.compare` in `_resume/comparison.py` takes the first reordered input, and only then asks whether it is
exempt.

**The fix.** The first reordered input that is not exempt counts. It costs nothing.

**The test.** Run `pytest tests/resuming/test_hidden_sources.py -k exempting_one_set`.
