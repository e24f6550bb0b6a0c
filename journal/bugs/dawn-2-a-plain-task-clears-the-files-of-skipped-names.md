# dawn-2: a plain task clears the files of names that were just skipped

**Found by** a tester of saved runs.

**How it showed.** A plain task prepared the output, and the names took its handle. A relaunch skipped them before it had run, and all rows were gone.

**Cause.** A name waited for its plain inputs only if its tasks had read a file.

**The fix.** A name that has any file waits for them (`plain_inputs.py`). Once 5 s are lost in that way, its handle looks again instead, and raises if the files have gone. See [what a relaunch checks](../what-a-relaunch-checks.md).

**Test.** `dawn_2_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** A relaunch may wait for 5 s, and for longer only if such inputs have been ready in time.
