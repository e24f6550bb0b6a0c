# pinned-15: A submitted link leads into a folder that was not sent

A tester of packages and saved runs found it at 28793943. Its kind is "other promise" (model-labelled). It is a regression: its test passes on 0.2.0.

**What it takes.** A submitted folder has `last.log -> logs/1.log`, git ignores `logs`, and the script writes `last.log`.

**How it showed.** The link is sent and `logs` is not, so the job fails with `FileNotFoundError`.

**The promise.** `docs/overnight.md`: "a link within the folder stays one".

**The cause**, from reading the code. `_links_within` in `_submit/folders.py` adds a target that is a folder, but not the folder of any other target.

**A way round it.** Make the folder in the script.

**The test.** Run `pytest tests/resuming/test_inner_links_of_submissions.py -k a_link_to_a_file_that_is_not_sent`.

**The fix.** The folder of such a link's target is sent too.
