# oncall-6: An upgraded run skips the call that calibrates its model

A tester of the operator's tools found it at e592424b. Its kind is "wrong answer" (model-labelled). 0.2.0 has it too.

**How it showed.** A half-saved run of 0.2.0 skipped `model.calibrate()` or `fillna(inplace=True)`, and new names used the raw object.

**The cause and the fix.** They are those of [oncall-5](oncall-5-upgraded-run-loses-a-setting.md). Code that assigns attributes is called for every
name.

**What is left.** A function changes a library's object only in a later saved call, and no new call changes it. Version 1 has nothing that shows this.
Only making every call would, which is to start the run afresh.

**The test.** Run `pytest tests/resuming/test_old_and_copied_runs.py -k first_checkpoint_had_set`. The case `in_a_later_call` is expected to fail.
