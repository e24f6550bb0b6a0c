# known-11: a name was saved before the files that its function wrote

It was among the known issues, and is what [the first fix](operator-25-a-scripts-files.md) left. Its kind is "lost data" (model-labelled).

**How it showed.** A checkpoint's function writes a report in the script's folder, and the machine dies just after the name is saved. The next launch skips the function, and the job succeeds with no report.

**The cause.** The driver saved names, and the supervisor saved files, each by its own clock.

**The fix.** The driver asks the supervisor to save the files and its notes, and writes a segment of the index only after the answer. So a name that is saved has its files saved, and one that is not is computed again. A file that the storage has refused for 10 s is not waited for.

**The cost.** Each round of saving waits for a walk of the script's folder, and for the upload of what has changed there. No name is saved while the submission's storage is away, even if the script's run is elsewhere. It was not timed.

**Why large files are left.** A ready result must be saved within seconds, and a large file cannot be copied in that time. Nothing tells a report from a scratch file that changes all night, or that would fill the run's storage. Waiting for such a file, or copying it, would lose the job's checkpoints in place of that file. So files beyond the smallest 100 MiB are still saved only at the end. That is an argument, and no proof: the undone fix of [nightshift-2](nightshift-2-files-of-skipped-calls.md) computed such a name again, and passed the large case. Failing a job whose file the storage will not take was not tried.

**The test.** `test_a_name_is_saved_only_after_the_files_that_its_function_wrote` failed without the fix. Its large case is expected to fail.

**Since then.** Names no longer wait for files. The function is called again, and a file that the storage refuses fails the job. See [calling functions again](../calling-functions-again.md).
