# dawn-11: an unsaved name's write hides that the script has made a shared file anew

**Found by** a tester of saved runs.

**How it showed.** The saved names stood, and their cells of the array were zero.

**Cause.** A shared file was excused once any task of this launch had written it.

**The fix.** The launch looks at its shared files before its first task, and then notes when the script or a task replaces one.

**Test.** `dawn_11_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** None was found.
