# known-25: A task's change to a module reached later tasks

Found by an earlier review.

**How it showed.** A task set `config.RATE = 2`. A later task read 2, though the driver had 1.

**Cause.** A worker left its tasks' own changes out of the comparison.

**Fix.** A worker whose task has left a change takes no more tasks. See [what a task leaves](../what-a-task-leaves.md), which has the cost.

**Test.** `the_driver_can_take_back_a_tasks_change_to_a_module` and `test_what_tasks_leave.py`.

**What is left.** A change inside native code or an installed library. The rest is [undone in place](../undoing-a-tasks-changes.md), and pools have [a page of their own](../what-a-pools-call-leaves.md).
