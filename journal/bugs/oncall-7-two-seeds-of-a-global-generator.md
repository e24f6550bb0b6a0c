# oncall-7: A run mixes two seeds of a global generator

A tester of the operator's tools found it at e592424b. Its kind is "wrong answer" (model-labelled). 0.2.0 has it too.

**How it showed.** A script seeded with the date before a base case and before its bump, and they got different draws after a restart. A first call
that failed and was tried again also led to repeated draws.

**The cause.** A state from which no saved call had drawn was taken to be unseeded.

**The fix.** `entropy.py` finds out. NumPy's generator shows that it has been seeded. Python's counts as unseeded only if it had a key of full length
as tenure was imported, and its present state follows from that one. Any other must have the state that the saved call drew from. Finding that it does
not follow takes a few seconds, once in a launch.

**The test.** Run `pytest tests/resuming/test_seeds_and_lookups.py -k "bump or tried_again or no_seed"`.
