# shocks-4: Skipping points counts as a seed

A tester of the fixes to values, generators and exit handlers found it at 9b41c703. It came with 697761d9: e592424b raises for a `LatinHypercube`. Its kind is "wrong answer" (model-labelled).

**How it showed.** Three tasks each drew 0.865, where one process draws 0.865, 0.306 and 0.535.

**The cause,** from reading. `streams._watch_positions` counts `fast_forward` as a seed, but it moves from the present position.

**A proposed fix.** Count only `reset`.

**The test.** Run `pytest --runxfail tests -k goes_on_with_the_sequence`.

**The fix.** Only `reset` counts as a seed. The test now passes.
