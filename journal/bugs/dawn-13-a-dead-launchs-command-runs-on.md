# dawn-13: a dead launch's command runs beside the relaunch

**Found by** a tester of saved runs.

**How it showed.** An exit handler took 5 s after the driver's death, and the task's command went on meanwhile. Its file had 97 lines in place of 60.

**Cause.** The worker ran its handlers while the processes of the task that was cut short still lived.

**The fix.** It first kills every process that has started since that task started one, unless it descends from an older one (morrow-7).

**Still open:** a task that is in native code, such as `os.system`, keeps its worker from beginning, and so runs on for 3 s. `test_a_relaunch_does_not_run_beside_an_old_call_of_system` shows it.

**Test.** `dawn_13_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** None was found.
