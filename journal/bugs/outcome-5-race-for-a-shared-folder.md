# outcome-5: Writers that make the same new folder in a group's storage can fail

A tester of the fixes to submitted jobs and storage found it at 496f4405. Its kind is "crash or hang" (model-labelled). It is a regression: the case
passes on 0.2.0.

**What it takes.** Storage that is set up for a group, as with mode 2770, and processes that need the same new folder at the same moment. It is a
narrow race. Four drivers met it with 30 new folders in their paths, and not in 40 rounds with three.

**How it showed.** `init` raises `ResumeError`: "Cannot open the run ... No such file or directory". Four processes that wrote through the storage
alone, in step, failed in 27 of 600 writes, and in none in a private folder.

**The promise.** `docs/overnight.md`: users of one group can share a folder.

**The cause**, from reading the code. `_make_shared_folder` in `_storage/folder.py` uses `os.rename`, which replaces an empty folder that another
writer has just made and is about to use.

**The fix.** That write starts again. Renaming without replacing was not chosen, since NFS lacks it.

**The test.** Run `pytest tests/operations/test_aftermath_of_jobs.py -k start_together`.
