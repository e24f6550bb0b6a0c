# cron-19: A link whose target has been replaced becomes a stale copy

A tester of the operator's tools found it at 652fb6c0. Its kind is "wrong answer" (model-labelled). 0.2.0 made a copy of every link, in every launch.

**What it takes.** A submitted folder has a link to a shared file, which is replaced by a rename before the job's second launch.

**How it showed.** The first launch has the link, but the second silently reads the file as it was at submission. It read `unpaid` after the first had
written `paid`.

**The promise.** `docs/overnight.md`: a link "stays a link if the node shares its target".

**The cause**, from reading the code. `unpack` in `_submit/folders.py` takes another inode to mean another machine's file.

**A way round it.** Link to the file's folder, or use its absolute path.

**The test.** Run `pytest tests/operations/test_second_launches_and_restores.py -k target_has_been_replaced`.

**The fix.** A link is also kept if its target's folder is the very one that the submitter had, by the test that workers use for a driver's folders.
