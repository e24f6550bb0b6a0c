# known-25: A task's change to a module reached later tasks

Found by an earlier review.

**How it showed.** A task set `config.RATE = 2`. A later task read 2, though the driver had 1.

**Cause.** A worker left its tasks' own changes out of the comparison.

**Fix.** A worker whose task has left a change takes no more tasks. See [what a task leaves](../what-a-task-leaves.md), which has the cost.

**Test.** `the_driver_can_take_back_a_tasks_change_to_a_module` and `test_what_tasks_leave.py`.

**What is left.** Python cannot see a change inside native code. No fix was tried for a change to an installed library, to a cached result, or to a function's copy of the script's globals.
