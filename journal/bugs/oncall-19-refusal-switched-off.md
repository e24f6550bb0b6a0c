# oncall-19: A name that is computed again switches off the refusal of another date

A tester of the operator's tools found it at e592424b. Its kind is "wrong answer" (model-labelled). It is a regression: 0.2.0 refuses that launch.

**How it showed.** One early name mentioned a connection. After midnight a later name was computed again under the new date, with the saved market of
the old one.

**The cause.** Once any name had been computed again, every later difference was taken to stem from it.

**The fix.** A difference is excused only if that name has left other variables, or has come out differently and been read. Otherwise the launch is
refused. It costs a task for each of the first 100 names that a launch computes again.

**What is left.** If the value does differ, or its call writes files, and the script has read it, nothing shows whether a later argument was made from
it. The later name is computed again, as one that stems from it must be. The earlier names have been handed to the script by then, so they cannot
be computed again too. A refusal would stop, in every launch, the sound scripts whose argument does come from that value.

**The test.** Run `pytest tests/resuming/test_restarts_after_midnight.py -k another_date`. The case `read_and_different` is expected to fail.

**Since then.** A date that the script had before it read the new value is now refused. The rest is resume-41. See [calling functions again](../calling-functions-again.md).
