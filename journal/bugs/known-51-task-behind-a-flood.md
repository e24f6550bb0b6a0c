# known-51: a task waits behind a flood of blocked ones (open)

**Found by** the work on the limit on workers.

**How it showed.** Eighty tasks block in `get` on a node of one CPU. The next call of the same function waits until they end.

**Cause.** Each blocked task needs a process, so the node starts more of them ever more slowly.

**Why no fix exists.** Until it runs, that task looks like the others. Whatever order the node takes, it may be the last, so the node would need a process for every task of the flood. A flood can have more tasks than a machine has memory for.

**Test.** `test_a_task_runs_behind_a_flood_of_blocked_ones_at_its_own_depth`, which is expected to fail.
