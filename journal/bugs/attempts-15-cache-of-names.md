# attempts-15: tasks that only look for files are killed for memory

**Found by** a tester of attempts and workers.

**How it showed.** In a control group of 400 MiB they failed with `OutOfMemoryError`.

**Cause.** The node counted the kernel's cache of names as used.

**Fix.** It is counted as free. Version 1 of control groups has one figure for all the kernel's memory, so there a task that fills the group with page tables is left to the kernel's own killer.

**Test.** `test_tasks_that_only_look_for_files_are_not_killed_for_memory`, which needs version 1. The change for version 2 was not run.
