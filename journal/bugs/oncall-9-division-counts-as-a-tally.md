# oncall-9: A division in place counts as a tally

A tester of the operator's tools found it at e592424b. Its kind is "wrong answer" (model-labelled). 0.2.0 has it too.

**How it showed.** After a skipped `df /= 1.05`, the script had 0.907 for 0.823.

**The cause.** Every augmented assignment counted as an addition, and additions were not restored.

**The fix.** Only `+=` and `-=` count, and [those are now restored](pinned-5-tally-as-an-argument.md) too.

**The test.** Run `pytest tests/resuming/test_seeds_and_lookups.py -k "augmented_assignment"`.
