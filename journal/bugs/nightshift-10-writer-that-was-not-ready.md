# nightshift-10: Saved readers of a file are kept, though the call that wrote it is made again (open)

A tester of the operator's tools found it at 0b8efb89. Its kind is "wrong answer" (model-labelled). It is no regression.

**How it showed.** A function downloaded quotes and submitted a long task. The driver died, and the resumed run had two downloads.

**The cause.** The index has no trace of a call whose result was not ready, so the next launch takes its call for the first.

**A fix.** None was built. The index could record each call that may write. But nothing shows which file a later name reads, so a job that writes
one file for each name would lose nearly all its saved names after any unfinished one.

**The test.** Run `pytest tests/resuming -k mixes_two_downloads`.
