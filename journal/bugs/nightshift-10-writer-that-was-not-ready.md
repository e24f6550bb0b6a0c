# nightshift-10: Saved readers of a file are kept, though the call that wrote it is made again

A tester of the operator's tools found it at 0b8efb89. Its kind is "wrong answer" (model-labelled). It is no regression.

**How it showed.** A function downloaded quotes and submitted a long task. The driver died, and the resumed run had two downloads.

**The cause.** The index has no trace of a call whose result was not ready, so the next launch takes its call for the first.

**The fix.** When a resumed launch makes the call of a name that is not saved, `reads.py` notes which of the files that the call names it has written.
A later saved name that names one of those is computed again, unless it shares a function with the writer, as the writers of one log do.

**What is left.** The note lasts only for that launch, so it misses a reader that comes up in a later one. It also misses a path that is put together
as the call runs, a bucket and a database. The index could record each call that may write, but a job that writes one file for each name would then
lose nearly all its saved names after any unfinished one.

**The test.** Run `pytest tests/resuming/test_sources_that_were_never_saved.py`. The case `after_another_launch` is expected to fail.

**Since then.** The index now has what a function has written, whether or not its result was ever ready. See [calling functions again](../calling-functions-again.md).
