# dawn-17: the script's command or move does not count as reading a file

**Found by** a tester of saved runs.

**How it showed.** Each name wrote `model.out`, and the script copied it with `cp`. A relaunch gave every copy the last name's contents.

**Cause.** Only an `open` counted as the script's reading.

**The fix.** A rename, a link, and each path that a command names count too.

**Test.** `dawn_17_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** None was found.
