# shocks-3: A setter hides a generator that is made on first use

A tester of the fixes to values, generators and exit handlers found it at 9b41c703. It came with 697761d9: e592424b raises. Its kind is "wrong answer" (model-labelled).

**How it showed.** A module had `def set_seed(seed): STATE['seed'] = seed`, which nothing called. Three tasks each drew 89, where one process draws 89, 773 and 654.

**The cause,** from reading. `seeds._assigns_before_reading` takes an assignment to any item or attribute for one of the generator.

**A proposed fix.** Require the key or the attribute that holds the generator.

**The test.** Run `pytest --runxfail tests -k goes_on_with_the_sequence`.

**The fix.** That part of the fix of quants-8 is undone. The test now passes.
