# secondnight-6: Each name walks a submitted script's folder twice (open)

A tester of the fixes to saved runs found it at 4f6e0a71. Its kind is "wait" (model-labelled). It is a regression, and came with 00cab6ab.

**How it showed.** In a folder of 2,000 files, 500 names that only mention `EUR/USD` took 16.2 s, and 1.3 s before that commit. 1,500 names that write a file each took 21.9 s instead of 3.1 s. 150 names, between which the script added 2 MiB to one file, took 9.8 s instead of 1.1 s. The last two grow with the square of the names.

**The cause.** `FolderFiles.before` and `since` list the folder, with a checksum of each changed file, for any call that has something like a path.

**The fix.** The fix of [nightshift-2](nightshift-2-files-of-skipped-calls.md), which caused it, is undone.

**The test.** Run `pytest tests -k does_not_walk_the_folder`. It failed before the fix.
