# oncall-14: Clearing a node's cache deleted a job's saved files

A tester of the operator's tools found it at e592424b. It is a regression. Its kind is "lost data" (model-labelled).

**How it showed.** The script's folder was removed, and the script made it again. Its earlier reports were then dropped from the run, and the job succeeded.

**The cause.** The folder was known by its path, so the missing files counted as deleted by the script.

**The fix.** It is known by a descriptor. A script that has lost its folder is launched again, whatever its status.

**The test.** Run `pytest tests -k cache_was_cleared`.
