# oncall-5: An upgraded run loses the date that its first checkpoint had set

A tester of the operator's tools found it at e592424b. Its kind is "wrong answer" (model-labelled). It is a regression: 0.2.0 refuses that launch.

**How it showed.** A half-saved run of 0.2.0 skipped the call that set QuantLib's evaluation date or an environment variable. All later names were
computed again without it.

**The cause.** Version 1 has no record of what a call changed, and the guess in `format_1.py` looked only at globals.

**The fix.** An entry of version 1 is skipped at once only if its code stores no item or attribute, and calls nothing unknown. Otherwise the call is
made. If it changes nothing, the saved value stands. Since [oncall-6](oncall-6-upgraded-run-skips-a-calibration.md), that holds for each of its names.

**The test.** Run `pytest tests/resuming/test_old_and_copied_runs.py -k first_checkpoint_had_set`.
