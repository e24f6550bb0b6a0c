# nightshift-2: A relaunched script lacked the files that its skipped calls wrote (narrowed)

A tester of the operator's tools found it. Its kind is "wrong answer" (model-labelled). It is no regression.

**How it showed.** A submitted script wrote a file in its folder for each checkpoint, and added them up at its end. After one death it had 9 for 14.

**The cause.** Each launch starts in a fresh copy of the folder. The files of earlier launches were saved, and never brought back.

**The fix.** The driver lists the folder before and after each call that may write files, and the name's entry has the differences. A launch that skips the call
makes the same changes at that moment. Each file must be as it was before the call, and its copy must have the recorded checksum. Otherwise the name is computed again.
Bringing all files back at the start would have broken a script that calls `os.mkdir` at its top, or that appends to a report outside its checkpoints.

**The cost.** Such a call pays for two walks of the folder, so the cost grows with the number of files there: 3 ms of CPU with 200 files, and 71 ms with 5,000. A name whose files cannot be restored loses its saved value.
Version 2 of saved runs gains a field, whose sample is `format-2-files`. An entry that lacks it is used as before.

**What is left.** Only what has changed by the time that the call returns is recorded. A file that its background process writes later is not put back,
and nor is one that a task writes there by its absolute path. The case `after_the_call` is expected to fail.

**The test.** Seven cases of `tests/resuming/test_files_of_skipped_calls.py` failed without the fix.
