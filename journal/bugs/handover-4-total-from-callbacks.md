# handover-4: A total that callbacks collect lacks the skipped names

A tester of the fixes to saved runs found it. Its kind is "wrong answer" (model-labelled). 0.2.0 has it too.

**How it showed.** A checkpoint's function collected its result with `add_done_callback`, and a resumed launch had 16 for 30.

**The cause.** Additions were measured only until the function returned.

**The fix.** If a call's code has `add_done_callback`, and adds to a list or a number that is read, the first launch warns, and a later one computes
the name again. Add the callback outside the function to keep the saved value.

**The test.** Run `pytest tests/resuming/test_tallies.py -k callbacks_collect`.
