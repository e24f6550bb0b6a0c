# oncall-2: A success left a run open while its folder was away

A tester of the operator's tools found it at e592424b. Its kind is "wrong answer" (model-labelled).

**How it showed.** The folder of a script's run was away for 4 s as the script ended. The next night's job got its saved values.

**The cause.** A folder with no claim was taken for a run that needs no closing.

**The fix.** The supervisor waits while [the folder is not mounted](oncall-1-submitted-under-a-mount.md), as in any other outage.

**The test.** Run `pytest tests -k a_success_closes_a_run_whose_folder_was_away`.
