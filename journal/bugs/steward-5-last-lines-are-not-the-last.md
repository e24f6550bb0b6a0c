# steward-5: `tenure logs -n` shows older lines in place of the last ones

A tester of the operator's tools found it at 1acf5991. Its kind is "wrong answer" (model-labelled).

**What it takes.** One of a job's nodes has left, and another node's older lines are saved after its lines. A change of head does that, and so can the drain itself.

**How it showed.** `tenure logs --job JOB -n 2` shows the lines three and five of five, and nothing says that line four is missing between them. The lines are all in the history.

**How often.** 13 of 13 runs with a restart of the head, and 2 of 4 with a drain alone. The test's control now waits for the first save, to leave that second trigger out.

**The promise.** Y13, and the option's help, "Only the last so many lines".

**The cause**, from reading the code. `Archive::log` in `insight/src/history/archive.rs` reads files from the last saved backwards, and stops once it has enough lines. But the files are not in the order of their lines, since a draining node's are saved at once, and a new head saves each node's old lines again.

**A way round it.** Give `-n` a number that is larger than the log.

**The fix.** `Archive::log` reads on until its lines are all newer than the next file's name, and keeps the newest. `append_log` makes that name later than the file's own lines, whatever the clocks say.

**The test.** Run `pytest tests/operations/test_fleets_that_are_being_changed.py -k "last_that_were_printed"`.

**The cost.** A read may open a few more files.
