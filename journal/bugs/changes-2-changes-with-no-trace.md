# changes-2: Some changes of a call leave no trace

A tester of the operator's tools found it at e592424b. Its kind is "wrong answer" (model-labelled). 0.2.0 has it too.

**How it showed.** A call assigned the value that its variable already had, set a filter of `warnings`, or added to `sys.path`. A launch that skipped
the call lacked that change.

**The cause.** A call's changes are the differences in its variables and in the settings that tasks are sent. None of these three is one.

**The fix.** A variable that a call may assign, and has left as it was, is now among its inputs.
The filters and the path are compared around a call that names them, and a call that has changed one is made again.

**The test.** Run `pytest tests/resuming/test_restarts_after_midnight.py -k already_had_then`. `leaves_the_warning_filter` in
`test_changes_by_calls.py` shows the filters.
