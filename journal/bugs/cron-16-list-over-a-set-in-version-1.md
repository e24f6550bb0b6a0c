# cron-16: A list that 0.2.0 saved over a set is loaded in another order

A tester of the operator's tools found it at 0da81b0d. Its kind is "wrong answer" (model-labelled). 0.2.0 has it too. It is what the fix of relaunch-8
left.

**What it takes.** A run of 0.2.0 has a list that was made from a set of strings, and is resumed with another order of that set.

**How it showed.** The list is loaded with no warning, and each desk gets another's price.

**The promise.** `CHANGELOG.md`: the values of version 1 are used "where its digests covered their inputs, and the others are computed again".

**The cause**, from reading the code. `Comparer.compare` in `_resume/comparison.py` ignores the order for every entry of version 1 that is not a
batch.

**The fix.** The order counts for version 1 too. That version does not have it, so a name whose function may walk a set in the driver is computed again after the upgrade, even if the order is the same.

**The test.** Run `pytest tests/resuming/test_hidden_sources.py -k a_list_over_a_set_in_format_1`.
