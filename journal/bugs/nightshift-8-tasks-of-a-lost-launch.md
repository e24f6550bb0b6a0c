# nightshift-8: The tasks of a launch whose machine is lost run on beside the next launch (open)

A tester of the operator's tools found it at 0b8efb89. Its kind is "wrong answer" (model-labelled). It is no regression.

**How it showed.** A file that the second launch had emptied had 21 rows of the first beside its own 10.

**The cause.** A lease runs out after 10 s, but a silent driver's workers live until its verdict at 19 s, or 24 s with no head.

**A fix.** None was built. The lease could name the driver's job, for the next launch to kill.

**The test.** Run `pytest tests/resuming -k writes_beside_the_next`.
