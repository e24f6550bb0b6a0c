# secondnight-4: A submitted script's own log loses its saved names (open)

A tester of the fixes to saved runs found it at 4f6e0a71. Its kind is "lost data" (model-labelled). It is a regression, and came with 00cab6ab.

**How it showed.** A script has a `log` that opens a file to append the time and a text. After its driver was killed, the job fetched its checkpointed day again, and ended with status 0 and the next day's values. A job that is submitted anew with another `--run` and the same `resume` address also computes again the names that wrote over 1 KiB.

**The cause.** `FolderFiles.plan` needs each file to be as it was before the call, and a log with times never is. It looks for copies only in the present job's run.

**The fix.** The fix of [nightshift-2](nightshift-2-files-of-skipped-calls.md), which caused it, is undone.

**The test.** Run `pytest tests -k writes_its_own_log_keeps_its_day`. It failed before the fix.
