# stems-1: an unrelated name is computed again after a read (open)

**Found by** a reviewer of changed tests, who saw that two lines of a test's script had been swapped.

**How it showed.** A launch computed one name again, and the script then read another handle. A later name that stems from neither was computed again too. Its value was right.

**Cause.** The fix of cron-33 takes any wait for a read of every name that has been computed again, since it cannot see what the script does with a value or a file.

**The fix.** A checkpoint can stem only from those that came up before it. So a `get` or a `wait` on checkpoints now counts only for those. That mends
the reported case.

**What is left is the price of a right answer.** The script waits for a name that was computed again and can reach a file, and a later name can reach
one too. That is the very program of cron-33, apart from which files the two touch, and native code does not show that.

**Tests.** `costs_only_what_stems_from_it[handle_first]` passes, and `read_an_unrelated_one` is expected to fail. Both are in
`tests/resuming/test_stems.py`.
