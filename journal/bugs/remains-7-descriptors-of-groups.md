# remains-7: many commands keep a node from starting workers

**Found by** a tester of the fixes of attempts, before they were released.

**How it showed.** 260 groups used up a limit of 1,024 descriptors.

**Cause.** Each group takes four in the fork server.

**Fix.** Groups get at most half of the limit. The rest are found only by their tags.

**Test.** `test_a_node_starts_workers_while_a_task_runs_many_commands`.
