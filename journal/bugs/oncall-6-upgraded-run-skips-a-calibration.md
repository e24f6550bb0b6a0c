# oncall-6: An upgraded run skips the call that calibrates its model

A tester of the operator's tools found it at e592424b. Its kind is "wrong answer" (model-labelled). 0.2.0 has it too.

**How it showed.** A half-saved run of 0.2.0 skipped `model.calibrate()` or `fillna(inplace=True)`, and new names used the raw object.

**The cause.** Version 1 has no record of what a call changed. The fix of [oncall-5](oncall-5-upgraded-run-loses-a-setting.md) made each function's
first saved call, and guessed from that that its later calls changed nothing either.

**The fix.** The guess is gone. A function that may change something is called for every name that 0.2.0 saved. The saved value stands if the call
changes nothing, but the call's tasks run again. So such a run gains little from its saved names, and is best finished before the upgrade.

**The test.** Run `pytest tests/resuming/test_old_and_copied_runs.py -k first_checkpoint_had_set`.
