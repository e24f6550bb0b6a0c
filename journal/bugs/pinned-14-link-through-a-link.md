# pinned-14: A submitted link skips the link that it went through

A tester of packages and saved runs found it at 28793943. Its kind is "wrong answer" (model-labelled). It is no regression: 0.2.0 fails too.

**What it takes.** A submitted folder has `curve -> today/eur` and `today -> mon`, and the script points `today` at `tue`.

**How it showed.** `curve` still gives Monday's data, and the job succeeds.

**The promise.** `docs/overnight.md`: "a link within the folder stays one".

**The cause**, from reading the code. `_links_within` in `_submit/folders.py` stores each link's final target. In 0.2.0 this script failed, since
`today` was a copy.

**A way round it.** Read through the link that is moved.

**The test.** Run `pytest tests/resuming/test_inner_links_of_submissions.py -k follows_another_that_the_script_has_moved`.

**The fix.** A link that leads through another inner link keeps that way.
