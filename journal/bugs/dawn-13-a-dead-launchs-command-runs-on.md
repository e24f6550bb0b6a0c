# dawn-13: a dead launch's command runs beside the relaunch

**Found by** a tester of saved runs.

**How it showed.** An exit handler took 5 s after the driver's death, and the task's command went on meanwhile. Its file had 97 lines in place of 60.

**Cause.** The worker ran its handlers while the processes of the task that was cut short still lived.

**The fix.** It first kills every process that has started since that task started one, unless it descends from an older one (morrow-7).

`os.system` lets no signal's handler run until its command has ended, so the worker could not begin. A task that calls it now gets a thread, which kills the task's processes once the worker is told to end.

**Still open:** a task that is in a library's native code runs on for 3 s, and may write in that time. A relaunch could wait that long after any crash, which was not built.

**Test.** `dawn_13_` and `beside_an_old_call_of_system` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** A task that calls `os.system` starts one thread, which wakes 20 times a second.
