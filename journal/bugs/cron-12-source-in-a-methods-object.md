# cron-12: A name outlives a source that its method's object has gained

A tester of the operator's tools found it at 0da81b0d. Its kind is "wrong answer" (model-labelled). It is a regression: 0.2.0 refuses the launch or,
if the generator is a global, loads both names. With a source that cannot be saved, 0.2.0 is wrong too.

**What it takes.** A script has `book.shock = checkpoint("shock", book.draw, rng)` and then `checkpoint("price", book.price)`, and a later launch
computes the first again. A `functools.partial` over a growing dict does the same.

**How it showed.** The saved price is loaded, so the answer has two draws. The launch warns only of the first name.

**The promise.** `docs/overnight.md`: a name is computed again "with every name that stems from it".

**The cause**, from reading the code. `InputReader._context` in `_resume/inputs.py` reads a method's object once, under the name `function`.
`Variables.changed_in_place`, the fix of relaunch-1, does not look at that.

**The fix.** A method's object has a watch, as every variable has, and is read again when that fires. [The changes of skipped calls](../changes-of-skipped-calls.md) has the design and its costs.

**The test.** Run `pytest tests/resuming/test_hidden_sources.py -k its_object_has_gained`.
