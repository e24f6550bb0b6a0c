# dawn-3: a merge runs again without the parts that it removed

**Found by** a tester of saved runs.

**How it showed.** The merged file was missing in a relaunch. Only the merge ran again, and it published an empty file.

**Cause.** A removed file was excused because its remover had a saved value, even if that was not used.

**The fix.** It is excused only while its remover has lost nothing. If that must run again for another reason, the launch stores the loss and raises, and the next one computes both.

**Test.** `dawn_3_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** The second case costs one launch.
