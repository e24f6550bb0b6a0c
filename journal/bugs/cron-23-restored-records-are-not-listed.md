# cron-23: Records that are restored under a running head are not listed

A tester of the operator's tools found it at 652fb6c0. Its kind is "other promise" (model-labelled). 0.2.0 has it too.

**What it takes.** A backup of the history is copied into the folder of a head that is running.

**How it showed.** `tenure jobs --past` says that no such job has been recorded, by the code for up to 10 minutes. It still did after 65 s, and named
no trouble.

**The promise.** `docs/history.md`: `tenure jobs --past` shows the recorded jobs, and says what is missing.

**The cause**, from reading the code. `do_round` in `crates/insight/src/history/archivist.rs` lists the records again only every `LIST_EVERY`.

**A way round it.** Restart the head after a restore.

**The test.** Run `pytest tests/operations/test_second_launches_and_restores.py -k restored_under_a_running_head`.

**The fix.** A search lists the records again if the last listing is 50 times as old as it took. So a large bucket is not listed for every question.
