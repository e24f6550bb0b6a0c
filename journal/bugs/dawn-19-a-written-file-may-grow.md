# dawn-19: a line that the script appends to a name's file is repeated

**Found by** a tester of saved runs.

**How it showed.** Each relaunch added the line of totals again.

**Cause.** A file that was written whole was allowed to grow.

**The fix.** It may not. One that its worker keeps open is recorded as appended, and so still may. Runs of earlier versions keep the old rule, since they do not tell the two apart.

**Test.** `dawn_19_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** Such a name is computed again in each relaunch.
