# secondnight-5: Another process's rows come twice (open)

A tester of the fixes to saved runs found it at 4f6e0a71. Its kind is "wrong answer" (model-labelled). It is a regression, and came with 00cab6ab.

**How it showed.** A script starts a subprocess that appends 1, 2 and 3 to a file. Meanwhile it makes a checkpoint whose function is only given a text with a slash. After a relaunch the file's sum is 12, with no warning. A task that appends does the same.

**The cause.** `FolderFiles.since` takes every change in the folder for the call's, unless another thread was at work. The relaunch restores the file, and the writer appends again.

**The fix.** The fix of [nightshift-2](nightshift-2-files-of-skipped-calls.md), which caused it, is undone.

**The test.** Run `pytest tests -k another_process_appends_its_row_once`. It failed before the fix.
