# dawn-18: a relaunch in another folder mixes two days

**Found by** a tester of saved runs.

**How it showed.** The script entered the day's folder before `init`, and tasks read relative paths.

**Cause.** The folder was compared only if it had changed since `init`.

**The fix.** A name whose tasks open a relative path in the driver's folder records that folder, and is computed again in any other.

**Test.** `dawn_18_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** None was found.
