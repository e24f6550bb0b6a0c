# oncall-11: One thread's saved changes include those of another

A tester of the operator's tools found it at e592424b. Its kind is "wrong answer" (model-labelled). 0.2.0 was wrong the other way.

**How it showed.** Two threads made checkpoints that added to one dict. The resumed run counted 5,000 paths for 4,000.

**The cause.** A call's changes were all that differed after it, whichever thread had made them.

**The fix.** The changes of a call that overlapped another thread's checkpoint are not saved, so that call is made again.

**The test.** Run `pytest tests/resuming/test_seeds_and_lookups.py -k "overlapped"`.
