# tools-20: A drain deletes a submitted script's files and its last output (fixed)

A tester of the operator's tools found it at e24b8baa. Its kind is "lost data" (model-labelled).

**What it takes.** Plain use: `tenure drain` of the node that runs a submitted script.

**How it showed.** The drain and the job both exit with 0. The first launch's report is gone, and `tenure logs -f` had 89 of its 122 lines. Both are kept if the script is killed instead.

**The promise.** `docs/overnight.md`: `logs -f` has "All that the script and its tasks print", and files go only "if the machine dies first".

**The cause**, from reading the code. `Agent.abandon` in `_submit/agent.py` kills the script and removes its folder, and saves neither. The files are lost as in known-11, but here no machine fails.

**A way round it.** Do not drain a node that runs a script.

**A proposed fix.** Have a drain wait until the agent has stopped its scripts, and saved their output and files.

**The test.** Run `pytest --runxfail tests/operations/test_submissions_under_maintenance.py -k "has_printed_and_written"`.

**Since then.** Its test passes at 51e702ff. The tester has not read the fix.
