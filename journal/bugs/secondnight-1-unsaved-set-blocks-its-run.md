# secondnight-1: A checkpointed input with a set blocks its run (open)

A tester of the fixes to saved runs found it at 4f6e0a71. Its kind is "lost data" (model-labelled). It is a regression, and came with 1c21acd5.

**How it showed.** A script checkpoints a download that has a spot and 200 ids in a set, and passes the spot to later names. The first launch warns that the download is not saved. The next downloads another spot, and raises `ResumeError` at the first saved name, as do all after it. The check refuses 13% of sets of 3 random ids, 56% of those of 100, and 98% of those of 1,000.

**The cause.** `losses._is_reordered`, the fix for nightshift-4, refuses a set whose copy has another order.

**A proposed fix.** Drop that check, and reopen nightshift-4. In a scratch copy the test then passed, and that of nightshift-4 failed.

**The test.** Run `pytest tests -k with_the_market_that_it_saved`. One case is expected to fail, and its control passes.

**Why the check stays.** Without it [nightshift-4](nightshift-4-order-of-a-loaded-set.md) returns, which gives a wrong number with no error. This bug warns in the first launch, and raises in the next.

**Since then.** A value is now saved with the order of its sets. See [calling functions again](../calling-functions-again.md).
