# dawn-21: `tenure.output` returns though its draft was removed

**Found by** a tester of saved runs.

**How it showed.** A cleaner removed the hidden draft folders while a task wrote. Yesterday's file stayed at the path, and the task succeeded.

**Cause.** `_publish` took any file at the path for that of another attempt.

**The fix.** The block notes the target's inode and time before it makes its draft. A lost draft is excused only if the target has been replaced since, and otherwise the block raises `FileNotFoundError`.

**Test.** `dawn_21_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** Each block makes one more call of `stat`.
