# seams-1: a task with backups is sent and given up without end

**Found by** a review of the core's design, on real processes.

**How it showed.** A long task's node stalled twice and died. Its owner then sent an attempt and gave it up, for ever.

**Cause.** The flag that let one attempt race another was cleared only for backups, so every later attempt was confined needlessly.

**Fix.** Leave for an attempt is one value, which says whether it may race, and sending the attempt uses it up.

**Test.** `test_a_long_task_with_backups_ends_though_its_node_stalls_twice_and_dies`.

**Cost.** None.
