# nightshift-7: A loaded object that held one of the script's globals holds a copy

A tester of the operator's tools found it at 0b8efb89. Its kind is "wrong answer" (model-labelled). It is no regression.

**How it showed.** A method shocked `MARKET` and priced through `self.market`. After a restart the prices were 200, 200, 100 and 100.

**The cause.** The pickle has a copy of the global's object.

**The fix.** A value is not saved if it has a part of a global that a method of its classes changes.

**What is left.** A shock by any other code is missed. Leaving every object that holds a global unsaved would cost many sound jobs all their names. The
test `a_helpers_shock_to_a_global` is expected to fail.

**The test.** Run `pytest tests/resuming -k trade_that_holds_it`.

**Since then.** A loaded value now gets the global's own part. See [calling functions again](../calling-functions-again.md).
