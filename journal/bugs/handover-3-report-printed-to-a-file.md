# handover-3: A report that is printed to a file lacks the skipped calls' rows

A tester of the fixes to saved runs found it, and a tester of the operator's tools found it again as nightshift-6. Its kind is "wrong answer" (model-labelled). 0.2.0 has it too.

**How it showed.** Calls appended rows to a list, and `print(..., file=report)` wrote only those of the last launch.

**The cause.** Any `print` counted as a report of progress, so the list was not restored.

**The fix.** Printing to anything but the standard output or error counts as a read.

**The test.** Run `pytest tests/resuming/test_tallies.py -k printed_to_a_file`.
