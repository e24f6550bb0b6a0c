# cron-31: A drain keeps the saved copy of a file that the script had deleted (fixed)

A tester of the operator's tools found it at 652fb6c0. Its kind is "wrong answer" (model-labelled). It is what the fix of outcome-3 left. It is a
regression only in that 0.2.0 saved no files at a drain.

**What it takes.** A submitted script deletes a half-written file after it was saved, and its node is later drained.

**How it showed.** The file stays among that launch's files, under its final name.

**The promise.** No sentence forbids it, but the saved files are silently not those that the script left.

**The cause**, from reading the code. `Launch._save_for_good` in `_submit/launch.py` is the only place that drops copies, and it drops none for a
launch that is abandoned.

**A way round it.** Read only the files of the last launch.

**A proposed fix.** That of cron-20.

**The test.** Run `pytest --runxfail tests/resuming/test_deliveries_of_scripts.py -k not_kept_by_a_drain`.

**Since then.** Its test passes, probably since f318e8f3, which was written for other bugs.
