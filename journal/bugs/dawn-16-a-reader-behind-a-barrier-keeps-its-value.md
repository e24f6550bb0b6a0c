# dawn-16: a reader behind a plain task keeps its value when its file is written again

**Found by** a tester of saved runs.

**How it showed.** A name downloaded other contents in the relaunch, and the prices were `[1, 1, 2, 2]`.

**Cause.** A read of another name's file was not recorded, and only named inputs were followed.

**The fix.** The reader's record has that file, its writer and its state. It is computed again once that writer has left other contents.

**Test.** `dawn_16_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** A file of over 64 KiB counts as other contents whenever it is written again.
